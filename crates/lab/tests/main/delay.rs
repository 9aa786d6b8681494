//! The proxy that puts distance between sites.

use septet_lab::{
    cluster::{Cluster, PATIENCE, Ports, poll},
    delay,
    zone::Zone,
};
use std::{
    io::{self, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    thread,
    time::{Duration, Instant},
};

#[test]
fn bytes_arrive_whole_and_late_in_both_directions() {
    let (ports, one_way) = (Ports::reserve().unwrap(), Duration::from_millis(100));
    let address = SocketAddr::from(([127, 0, 0, 1], ports.first()));
    let listener = TcpListener::bind(address).unwrap();
    thread::spawn(move || {
        let (stream, _) = listener.accept().unwrap();
        io::copy(&mut &stream, &mut &stream).unwrap();
    });
    let path = delay::Path { link: (3, 1), delay: one_way, cuts: Default::default() };
    delay::carry(path, address).unwrap();

    let mut stream = TcpStream::connect(delay::detour(3, address)).unwrap();
    let began = Instant::now();
    stream.write_all(&[1]).unwrap();
    stream.read_exact(&mut [0]).unwrap();
    assert!(began.elapsed() >= 2 * one_way);

    let (sent, mut echoed) = (Vec::from_iter((0..1_000_000).map(|i| (i % 251) as u8)), Vec::new());
    stream.write_all(&sent).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    stream.read_to_end(&mut echoed).unwrap();
    assert!(echoed == sent);
}

#[test]
fn the_lab_plays_a_table_of_delays_and_status_measures_it() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(
        &file,
        "site,a,b,c,d\na,0,20,40,60\nb,20,0,80,100\nc,40,80,0,300\nd,60,100,300,0",
    )
    .unwrap();
    let builder = Cluster::builder().lab().zone(&Zone::new(10)).sites(4);
    let cluster =
        builder.args(["--refresh", "off", "--delays", file.path().to_str().unwrap()]).start();
    let links = poll(PATIENCE, || {
        let mut command = cluster.septet();
        let output = command.args(["status", "--json", "--cluster"]).arg(cluster.file()).output();
        let status: serde_json::Value = serde_json::from_slice(&output.unwrap().stdout).ok()?;
        let times = |link: &serde_json::Value| {
            link["configured_ms"].as_u64().zip(link["measured_ms"].as_u64())
        };
        let links: Vec<_> =
            status["distances"]["links"].as_array()?.iter().map(times).collect::<Option<_>>()?;
        Some(links).filter(|links| links[0].1 < links[5].1)
    });
    let links = links.expect("every link is measured, and the shortest is below the longest");
    assert_eq!(Vec::from_iter(links.iter().map(|link| link.0)), [20, 40, 60, 80, 100, 300]);
    assert!(links.iter().all(|(configured, measured)| measured + 1 >= *configured), "{links:?}");
}

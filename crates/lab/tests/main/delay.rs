//! The proxy that puts distance between sites.

use septet_lab::{cluster::Ports, delay};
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

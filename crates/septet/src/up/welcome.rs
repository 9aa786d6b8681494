//! The `ready` line, and commands to try that can be pasted as they are.

use super::dir::Dir;
use crate::text::quoted;
use septet_client::Cluster;
use std::{env, path::Path};

pub(super) fn text(dir: &Dir, cluster: &Cluster) -> String {
    let (first, sites) = (&cluster.replicas[0], cluster.replicas.len());
    let (host, port, last_port) =
        (first.host, first.dns_port, cluster.replicas[sites - 1].dns_port);
    let page = cluster.replicas[sites - 1].http_address();
    let origin = cluster.origin.fmt_with_dot();
    let name = format!("example.{}", origin.to_string().trim_start_matches('.'));
    let (septet, folder, file) = (septet(), quoted(dir.path()), quoted(&dir.cluster_file()));
    let key = cluster.registrars.first().and_then(|r| r.sig0_private_key_file.clone());
    let key = quoted(&dir.path().join(key.unwrap_or_default()));
    format!(
        "\
ready: {sites} sites serve {origin} on {host}, ports {port} to {last_port}

In another terminal, try:
  dig @{host} -p {port} +dnssec {origin} SOA
  printf 'update add {name} 3600 NS ns.example.net.\\nsend\\n' |
    {septet} update --cluster {file} --key {key}
  dig @{host} -p {last_port} +dnssec {name} NS
  {septet} status --cluster {file}
  {septet} site stop 1 --dir {folder}
  {septet} export --cluster {file}

Watch it at http://{page}/. Each site logs to {folder}/site-N/site.log.
Ctrl-C stops the cluster."
    )
}

/// The `septet` command, found the way that this one was.
fn septet() -> String {
    quoted(&Path::new(&env::args_os().next().unwrap_or_default()).with_file_name("septet"))
}

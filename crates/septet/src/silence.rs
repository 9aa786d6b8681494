//! Finds out why the sites have given a command nothing that it can use.
//!
//! It believes them without a proof, so call it only where the command has failed anyway.

use crate::text::list;
use septet_client::Cluster;
use septet_ledger::Status;

/// The `failure`, and its cause as far as the sites' reports show one.
pub(crate) fn explain(failure: &str, sites: &Cluster) -> String {
    let ports = sites.replicas.iter().map(|it| (it.id, it.http_address().to_string()));
    let reports = Vec::from_iter(ports.zip(septet_client::status(sites)));
    format!("{failure}: {}", cause(&reports, sites.threshold()))
}

fn cause(reports: &[((u8, String), Option<Status>)], threshold: usize) -> String {
    let silent = Vec::from_iter(reports.iter().filter(|it| it.1.is_none()).map(|it| &*it.0.1));
    let is_closed =
        |it: &&(_, Option<Status>)| it.1.as_ref().is_some_and(|it| it.is_asker_a_stranger);
    let closed = Vec::from_iter(reports.iter().filter(is_closed).map(|it| it.0.0));
    let (no_reply, no_export) = (
        format!("this machine gets no reply from the sites' HTTP ports at {}", silent.join(", ")),
        format!("sites {} do not have this machine's address in their export_to", list(&closed)),
    );
    // Up to f sites of either kind stop no command.
    let is_many = silent.len() + closed.len() >= threshold;
    let causes = [(!silent.is_empty(), no_reply), (!closed.is_empty(), no_export)];
    let causes = causes.into_iter().filter(|it| is_many && it.0).map(|it| it.1 + ". ");
    String::from_iter(causes) + if is_many { "See `septet status`" } else { "see `septet status`" }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug H39.
    #[test]
    fn export_to_is_blamed_only_by_the_sites_own_word() {
        let said = |strangers: [Option<bool>; 4]| {
            let report = |is_asker_a_stranger| Status { is_asker_a_stranger, ..Status::default() };
            let ports = (1..).map(|site| (site, format!("192.0.2.{site}:5380")));
            cause(&Vec::from_iter(ports.zip(strangers.map(|it| it.map(report)))), 2)
        };
        let unreached = said([Some(false), None, None, None]);
        assert!(unreached.contains("192.0.2.4:5380") && !unreached.contains("export_to"));
        let refused = said([Some(true); 4]);
        assert!(refused.contains("export_to") && !refused.contains("no reply"));
        assert_eq!(said([Some(false), Some(false), Some(false), None]), "see `septet status`");
    }
}

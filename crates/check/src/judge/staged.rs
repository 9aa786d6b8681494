//! Names that a scene changes by commands, one after another: holds, releases and `septet sync`.
//!
//! An answer must show what the last finished command left, or what one that is under way will leave.

use std::collections::HashMap;

use super::answers::{Answer, Fact};
use super::windows::Windows;
use super::{Check, Report};

pub fn check(answers: &[Answer], windows: &Windows, report: &mut Report) {
    let mut changes = HashMap::<u16, Vec<_>>::new();
    for window in &windows.all {
        for &(name, value) in &window.fault.staged {
            changes.entry(name).or_default().push((window, value));
        }
    }
    let mut unseen = Vec::from_iter(windows.all.iter().filter(|it| !it.fault.staged.is_empty()));
    for answer in answers.iter().filter(|it| it.honest) {
        let Fact::Staged(name, shown) = answer.content.fact else { continue };
        let changes = changes.get(&name).map_or(&[][..], Vec::as_slice);
        let (done, later) =
            changes.split_at(changes.partition_point(|it| it.0.to_us < answer.current_us));
        let is_coming = later.iter().any(|it| it.0.from_us < answer.received_us && it.1 == shown);
        let due = done.last().and_then(|it| it.1);
        report.expect(Check::Staged, shown == due || is_coming, || {
            format!("{answer}, and not {due:?}")
        });
        unseen.retain(|&it| done.last().is_none_or(|last| !std::ptr::eq(last.0, it)));
    }
    for window in unseen {
        report.violate(Check::Evidence, || format!("no answer followed: {}", window.fault.what));
    }
}

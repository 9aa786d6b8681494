//! Judges the model's names in every version that is served, also between two steps.

use super::{
    compare::{Sentences, of_zone, served_by},
    model::Model,
};
use anyhow::{Context, Result};
use septet_zone::Trie;

/// What the zone must hold of those names after each step. In a run without steps, that is nothing.
pub struct Course(Vec<Stage>);

struct Stage {
    served: Sentences,
    /// The lowest and the highest height that are known to be of this stage.
    lowest: u64,
    highest: u64,
}

impl Stage {
    fn includes(&mut self, height: u64) {
        (self.lowest, self.highest) = (self.lowest.min(height), self.highest.max(height));
    }
}

impl Default for Course {
    fn default() -> Self {
        Self(vec![Stage { served: Sentences::new(), lowest: 0, highest: 0 }])
    }
}

impl Course {
    /// A step that leads to `model` is about to be sent.
    pub(super) fn begins(&mut self, model: &Model) {
        self.0.push(Stage { served: served_by(model), lowest: u64::MAX, highest: 0 });
    }

    /// That step has been executed by `height`.
    pub(super) fn is_decided_by(&mut self, height: u64) {
        self.0.last_mut().expect("there is a first stage").includes(height);
    }

    /// `zone` must be at the stage that an earlier height has reached, or at the next if no later height denies that.
    pub fn serves(&mut self, height: u64, zone: &Trie) -> Result<()> {
        self.place(height, &of_zone(zone))
    }

    fn place(&mut self, height: u64, found: &Sentences) -> Result<()> {
        let reached = self.0.iter().rposition(|it| it.lowest <= height).expect("one begins at 0");
        let choices = if height > self.0[reached].highest { 2 } else { 1 };
        let stage = self.0[reached..].iter_mut().take(choices).find(|it| it.served == *found);
        let wrong =
            || format!("unlike the model after {reached} steps, height {height} has {found:?}");
        stage.with_context(wrong).map(|stage| stage.includes(height))
    }
}

#[cfg(test)]
mod tests {
    use super::{super::model::Domain, *};

    #[test]
    fn a_name_may_neither_come_before_its_step_nor_go_again() {
        let (mut course, mut model, without) = <(Course, Model, Sentences)>::default();
        let servers = ["ns.example.".into()].into();
        model.domains.insert("ka.quill.", Domain { servers, ..Domain::default() });
        let with = served_by(&model);
        assert!(course.place(3, &with).is_err(), "nobody has sent it");

        course.begins(&model);
        course.place(5, &without).unwrap();
        assert!(course.place(4, &with).is_err(), "a later height lacks it");
        course.place(7, &with).unwrap();
        assert!(course.place(8, &without).is_err(), "an earlier height has it");

        course.begins(&Model::default());
        course.is_decided_by(10);
        assert!(course.place(10, &with).is_err(), "it has been deleted");
    }
}

# Bug 1173: a machine that was replaced while it was down answered as a survivor

**Found by** a model that tested the fixes of the rescue.

**How it showed.** Nobody had told it. It withdrew, and denied saved names as soon as a site that lagged had withdrawn too.

**Cause.** It took that site's word, although that came from a later epoch, whose roster it did not know.

**Fix.** Until it has settled, a site counts only backers of epochs that it knows, and only while it is in force. If no survivor has seen the handover, it still passes, until a testimony shows it.

**Test.** `a_machine_that_has_missed_its_replacement_answers_nothing_once_withdrawn`.

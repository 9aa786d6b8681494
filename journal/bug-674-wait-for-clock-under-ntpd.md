# Bug 674: `wait-for-clock` ended as soon as ntpd started

**Who found it.** A model that read the code for suspected faults.

**How it showed.** Only by reading. No time daemon was run, since that would change the machine's clock.

**Cause.** The command took a maximum error of under 16 s for a clock that is set. Some releases of ntpd write 16 µs as both errors when they start.

**Fix.** An estimated error of exactly 16 µs does not count. The kernel raises the maximum error every second, and leaves that one alone.

**Test.** `the_start_of_ntpd_does_not_pass_for_a_clock_that_is_set`.

**Cost.** If a daemon really measures 16 µs, the start waits for its next reading, and for a minute at most (D71).

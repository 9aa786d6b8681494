# Bugs H48 and H26: ordinary arguments were refused, or read as something else

**Found by** a model that wrote none of the code.

**How it showed.** `log ink` and `history ink.quil` said that nothing had changed, and exited with 0. `--since` refused a plain day and the output of `date --rfc-3339=seconds`. `--by` refused `R1`, and `--timekeeper` an address without a port.

**Cause.** Each option had a reader of its own, and two commands never compared a name with the zone's.

**Fix.** `log`, `history` and `show` read a name as the operators' lists do, and refuse one outside the zone. `--by` uses the reader of `registrar keygen`. One reader takes dates, and one takes an address whose port has a default.
A time of day without a time zone is refused, since a wrong guess would make `undo` take back hours too much or too little. An offset such as `+99:00` was accepted, and is now refused.

**Cost.** `log` and `history` exit with 1 for a name outside the zone.

**Tests.** septet: `a_date_may_have_any_offset` and `a_bare_label_is_below_the_zone_and_no_name_is_outside_it`. server: `the_port_may_be_left_out`.

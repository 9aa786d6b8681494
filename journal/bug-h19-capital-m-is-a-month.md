# Bug H19: `--refresh 10M` was ten months

**Found by** a model that wrote none of the code.

**How it showed.** In a zone file `10M` is ten minutes. In options it was ten months, so recoveries and the renewal of shares stopped in silence. `1H` was refused.

**Cause.** Fourteen places called the `humantime` library, which has its own units.

**Fix.** All call `values::duration`. It takes units in either case, and refuses `M` with the cause.
To read `M` as a minute was the other choice. But whoever has written `--signature-lifetime 1M` or `undo --since 1M` for a month would then get a minute, as silently.
The library also read `1 30m` as 130 minutes, and `--ds-ttl 500ms` became 0 s. Both are refused.

**Cost.** A command line or a unit with `M` fails until it says `m`, or counts days.

**Test.** septet: `a_unit_may_be_a_capital_unless_it_could_be_a_month`.

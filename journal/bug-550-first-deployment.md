# Bugs 550 to 552: what tripped a first deployment

The Debian package was installed with `dpkg`, and docs/deploy.md was followed for four sites, a mirror and a guard, each in a network namespace. A stand-in for `systemctl` ran the units' commands, so no real systemd has run them.
The same was then done with the program from `cargo install --git`. The cluster worked both times. The guide's own test had passed all along, since it reads no warnings and follows no advice.

- **550.** `site join --start` warned every administrator to "run the site as a user other than root". The check looked at its own user, and the guide says to work as root. It now looks at the owner of the site's folder, who alone can run the site.
- **551.** The status, the alerts and `mirror init` advise commands such as `septet site recover 3`. Those failed at a real site, because `--dir` defaulted to the folder of `septet up`.
  It now falls back to the service's folder. Adding `--dir` to each message was the other option, but a remote status cannot know the folder.
- **552.** An export from an operator's machine said only "http status: 403". It now names `export_to`, and so does the guide.

`seven_empty_machines_come_to_a_ds_record_and_are_upgraded` checks all three. The fixes cost nothing at run time.

`lintian` also found no changelog, 44 copies of the Apache licence, and no manual page for `septet-lab`. And the installed manual's links into the journal led nowhere. The package now has all of those right.

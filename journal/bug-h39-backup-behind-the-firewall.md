# H39: behind the documented firewall, a site could make no proven backup

**Found by** a model that wrote none of the code, which set up the firewall of `docs/deploy.md`, and worked on a site as `import.md` says.

**How it showed.** `export` wrote `backup.unproven`. `stamp` and `log` failed and blamed `export_to`, which sites do not need.

**Cause.** The table of ports opened the HTTP port neither to the other sites nor to guards. The error was a constant text, whatever had happened.

**Fix.** The table has both. Sites already trusted each other's addresses there. A site's report now says whether it exports to the asker. A command that has got no proof asks for the reports, and names the ports that gave no reply, or the sites that do not list this machine. `stamp`, `log`, `history`, `show`, `undo`, `sync`, `follow` and `operator propose` share that code.

**Cost.** Up to 3 s more before such a command fails. Sites of 0.3.0 do not tell whether they export, so the error then only refers to the status.

**Tests.** `export_to_is_blamed_only_by_the_sites_own_word`. The test in `deployed_rescue.rs` has the new table, and takes a stamp on a site behind it.

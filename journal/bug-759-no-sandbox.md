# Bug 759: without Landlock or seccomp, an intruder outlasted every recovery

**Found by** a model that read the manual for limits that no list named.

**Cause.** On such a kernel a site ran after a warning. An intruder in its replica could read the site key, or leave a process behind.

**Fix.** The warden tries the sandbox at its start, and `site check` does the same. Beyond loopback both fail on either gap, unless `site.toml` has `allow_no_sandbox = true`.

**Test.** septet: `a_site_does_not_start_without_a_sandbox_unless_its_administrator_allows_that`. A seccomp filter plays the kernel.

**Cost.** A site that is upgraded on such a kernel, or booted into one, stays down until its administrator acts. With the setting, the hole is as it was. Mirrors hold no secret, and still only warn.

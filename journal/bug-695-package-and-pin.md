# Bug 695: the package took a site's folder, and a pinned program could not run

**Found by** a model that tested the leads from a reading of the packaging.

**How it showed.** After an upgrade of the package, a site that ran as another user could not restart its replica. With `vm.memfd_noexec=1`, a pinned program failed with "Permission denied".

**Cause.** `postinst` gave the folder to the user `septet` at every run. The warden did not ask that its copy of a pinned program be executable.

**Fix.** `postinst` leaves a folder alone that has files. The warden passes `MFD_EXEC`, and leaves it out on kernels that reject it. With `vm.memfd_noexec=2` no pin can run, and the error now names that setting.

**Tests.** septet: `an_upgrade_of_the_package_leaves_a_sites_folder_as_it_is`. warden: `a_pin_is_kept_where_the_kernel_needs_the_flag_to_run_it_and_where_it_lacks_that`, in which a seccomp filter plays both kernels. The fix was not run under the real setting.

**Cost.** None.

# A replaced file keeps its ACLs

**How it showed.** A model that tested real inputs gave a backup an ACL for the job that copies it. After the next export that job could not read it, and the files' group could.

**Cause.** The export copied the mode. With an ACL, the mode's group bits are the mask.

**Fix.** `warden/src/access.rs` copies owner, group, mode and both POSIX ACLs, and removes an ACL that the new file has only inherited. A search for other places that replace a file found three that kept nothing at all:
the small files that commands write (cluster files, proposals, `site.toml`), the log at its rotation, and `backup.unproven`, which had the same data as a closed backup and was open to all.

| Case | Choice |
|---|---|
| The user cannot give the file its old group | That group gets an ACL entry, and the new one only the rights of all others. The first draft refused the write, but that would have stopped a nightly backup after a plain `chown` |
| The user cannot give it its old owner | It goes on. Several operators approve one proposal in turn |
| A file with a secret | Always mode 600. The old file may have had no secret |
| A site's own files | They keep nothing, so that a rewrite mends a wrong mode |

NFSv4 ACLs and SELinux labels are not copied. Neither could be tested.

**Tests.** `a_backup_keeps_its_acls_and_gains_none_from_the_folders_above` and `a_users_file_keeps_its_access_and_a_secret_is_for_its_owner_alone`.

# Small disks, and disks that are emptied

**A third copy.** With room for 2.6 copies of the zone, one `kill -9` of a candidate under load took its site out for good. At
its restart the predecessor's folder was a few versions ahead, so it wrote a new image before deleting its own.

- Deleting the own image first would break the rule that a replica never deletes its newest version.
- Going on from the own version is not enough alone, since the other folder may hold the only copy of a newer one.
- Chosen: the difference is appended to the journal, also for a fetched version. It is marked, because a peer would take a step
  over several versions for a lie. Only a difference that is larger than the journal's limit still needs an image.

An image that fails has filled the disk first, which also stops the site's other replica. So the store now asks the file
system for room before an image and before each piece of it.

**The only copy in memory.** After `rm -r data/*` at all sites, the replicas reported a full disk and had stopped their
transfer ports, so no candidate could get the zone. A replica whose disk fails now keeps that port, and one whose files are
gone asks for a recovery. That request cannot put off a restart, since a hostile replica could make it too.

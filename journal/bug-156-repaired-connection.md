# Bug 156: a thief at a site that runs as root could keep a port taken

**How it showed.** A confined thread of root turned `TCP_REPAIR` on and off for a connection, and closed it. While the other end kept the connection, nobody could bind its port, so no later incarnation or warden could have.

**Cause.** The end of a repair clears `SO_REUSEADDR`, which the sandbox does not let a replica do directly. Only root may repair a connection.

**Fix.** The sandbox refuses `TCP_REPAIR`. It costs nothing.

**Test.** septet: `a_replica_binds_no_port_and_leaves_no_connection_that_keeps_one_taken` now tries that too, and was seen to fail without the fix.

**An attempt to break it.** By reading alone, no other call that the sandbox allows was found to clear `SO_REUSEADDR`.

**Tried against the fix, by running.** Outside the sandbox, root set every socket option below 200, and every IP option below 64, on accepted connections of both families, with five values in three sizes. Only `SO_REUSEADDR` itself and `TCP_REPAIR` cleared it.

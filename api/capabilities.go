package api

// Capabilities has the bit of each that root has in a sandbox. They are Docker's default ones, less MKNOD:
// CHOWN, DAC_OVERRIDE, FOWNER, FSETID, KILL, SETGID, SETUID, SETPCAP, NET_BIND_SERVICE, NET_RAW, SYS_CHROOT, AUDIT_WRITE and SETFCAP.
const Capabilities uint64 = 0xa00425fb

// Include reports whether r denies all that other does. Either may be nil.
func (r *Restrictions) Include(other *Restrictions) bool {
	return other.GetDroppedCapabilities()&^r.GetDroppedCapabilities() == 0 && (r.GetNoNewPrivileges() || !other.GetNoNewPrivileges())
}

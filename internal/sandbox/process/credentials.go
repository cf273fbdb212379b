package process

import (
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

const (
	maxGroups     = 65536
	noSetuidFixup = 1 << 2 // SECBIT_NO_SETUID_FIXUP
)

// askCredentials has the thread report its ids, since /proc would show us the host's.
func askCredentials(q *question, status tracee.Fields) *state.Credentials {
	out := &state.Credentials{
		Inheritable: status.Uint("CapInh", 16), Permitted: status.Uint("CapPrm", 16), Effective: status.Uint("CapEff", 16),
		Bounding: status.Uint("CapBnd", 16), Ambient: status.Uint("CapAmb", 16),
	}
	askIDs := func(get, setFS int, ids *[]uint32) {
		real, effective, saved := q.Out(8), q.Out(8), q.Out(8)
		q.Call(get, real, effective, saved)
		fs := q.Call(setFS, -1) // an invalid id changes nothing
		q.then(func() error {
			*ids = []uint32{uint32(real.Word(0)), uint32(effective.Word(0)), uint32(saved.Word(0)), uint32(fs.Result())}
			return nil
		})
	}
	askIDs(unix.SYS_GETRESUID, unix.SYS_SETFSUID, &out.Uids)
	askIDs(unix.SYS_GETRESGID, unix.SYS_SETFSGID, &out.Gids)
	count := len(status.Uints("Groups", 10))
	groups := q.Out(4 * count)
	q.Call(unix.SYS_GETGROUPS, count, groups)
	bits := q.Call(unix.SYS_PRCTL, unix.PR_GET_SECUREBITS)
	q.then(func() error {
		for i := range count {
			out.Groups = append(out.Groups, le.Uint32(groups.Bytes()[4*i:]))
		}
		out.SecureBits = uint32(bits.Result())
		return nil
	})
	return out
}

// zombieCredentials returns the ids of a process that can make no calls.
func zombieCredentials(status tracee.Fields, mapped tracee.IDMap) *state.Credentials {
	inside := func(key string) (ids []uint32) {
		for _, id := range status.Uints(key, 10) {
			ids = append(ids, mapped.Inner(uint32(id)))
		}
		return ids
	}
	return &state.Credentials{Uids: inside("Uid"), Gids: inside("Gid")}
}

// checkCredentials refuses any capability that a program in the sandbox could not have had.
func checkCredentials(in *state.Credentials, allowed uint64) error {
	if len(in.GetUids()) != 4 || len(in.GetGids()) != 4 || len(in.GetGroups()) > maxGroups {
		return corrupt("malformed credentials")
	}
	if extra := (in.Inheritable | in.Permitted | in.Effective | in.Bounding | in.Ambient) &^ allowed; extra != 0 {
		return corrupt("capabilities %#x, which sandboxes do not have", extra)
	}
	return nil
}

// setCredentials appends the calls that turn init's credentials into a program's. None may fail.
func setCredentials(b *tracee.Batch, in *state.Credentials, init tracee.Fields) {
	capset := func(effective, permitted, inheritable uint64) {
		var data []byte
		for _, shift := range []int{0, 32} {
			for _, set := range []uint64{effective, permitted, inheritable} {
				data = le.AppendUint32(data, uint32(set>>shift))
			}
		}
		b.Call(unix.SYS_CAPSET, b.Words(unix.LINUX_CAPABILITY_VERSION_3), data).Label("capabilities")
	}
	var groups []byte
	for _, group := range in.Groups {
		groups = le.AppendUint32(groups, group)
	}
	// Capabilities must outlast the change of ids, to set the rest.
	b.Call(unix.SYS_PRCTL, unix.PR_SET_SECUREBITS, noSetuidFixup)
	b.Call(unix.SYS_SETGROUPS, len(in.Groups), groups).Label("groups")
	b.Call(unix.SYS_SETRESGID, in.Gids[0], in.Gids[1], in.Gids[2]).Label("group ids")
	b.Call(unix.SYS_SETFSGID, in.Gids[3])
	b.Call(unix.SYS_SETRESUID, in.Uids[0], in.Uids[1], in.Uids[2]).Label("user ids")
	b.Call(unix.SYS_SETFSUID, in.Uids[3])
	if all := init.Uint("CapPrm", 16); in.Inheritable != 0 {
		capset(all, all, in.Inheritable)
	}
	b.Call(unix.SYS_PRCTL, unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL)
	dropped := init.Uint("CapBnd", 16) &^ in.Bounding
	for capability := range 64 {
		if in.Ambient>>capability&1 != 0 {
			b.Call(unix.SYS_PRCTL, unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_RAISE, capability)
		}
		if dropped>>capability&1 != 0 {
			b.Call(unix.SYS_PRCTL, unix.PR_CAPBSET_DROP, capability)
		}
	}
	b.Call(unix.SYS_PRCTL, unix.PR_SET_SECUREBITS, in.SecureBits).Label("secure bits")
	capset(in.Effective, in.Permitted, in.Inheritable)
}

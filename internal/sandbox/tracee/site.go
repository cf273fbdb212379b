package tracee

// SyscallSite returns the address of a syscall instruction that Syscall can use.
func (t *Thread) SyscallSite() (uint64, error) {
	if ip, err := findSyscall(t, nil); err == nil {
		return ip, nil
	}
	maps, err := ReadMaps(t.TID)
	if err != nil {
		return 0, err
	}
	return findSyscall(t, maps)
}

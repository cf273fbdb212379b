package process

// HasTemporary reports whether a thread is copying a file up into a new one, for which ServeTemporaryFill can do the copying.
func HasTemporary(tid int) bool {
	namespace, _ := namespaceOf(tid)
	found, ok := sandboxes.Load(namespace)
	if !ok {
		return false
	}
	disk := found.(*Sandbox).disk.Load()
	return disk != nil && disk.Filler.HasTemporary(tid)
}

package command

// Carried changes whenever a command's input or output has moved, which may have roused its program.
func (t *Table) Carried() (bytes uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.list {
		bytes += c.fed + c.outputs[0].carried + c.outputs[1].carried
	}
	return bytes
}

package api

// KeyFor returns t's idempotency key for one kind of call, which keeps the keys of different calls apart. It is empty if t has none.
func (t *Target) KeyFor(call string) string {
	if t.GetKey() == "" {
		return ""
	}
	return call + " " + t.Key
}

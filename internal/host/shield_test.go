package host

import "testing"

// A service whose host is misread is left open to sandboxes. test/attack has the rest of the shield.
func TestHostOf(t *testing.T) {
	for address, want := range map[string]string{
		"10.0.0.1": "10.0.0.1", "10.0.0.1:2379": "10.0.0.1", "https://etcd.internal:2379": "etcd.internal",
		"etcd.internal:2379": "etcd.internal", "[fd00::1]:7781": "fd00::1", "http://user:secret@10.0.0.2/bucket": "10.0.0.2",
	} {
		if got := hostOf(address); got != want {
			t.Errorf("%s has host %q, want %q", address, got, want)
		}
	}
}

package blob

import (
	"errors"
	"testing"
)

func TestALoanCannotBeReadOnceItHasEnded(t *testing.T) {
	lent := lend([]byte("ab"))
	body, got := lent.reader(), make([]byte, 1)
	if _, err := body.Read(got); err != nil || got[0] != 'a' {
		t.Fatalf("read %q: %v", got, err)
	}
	lent.end()
	if n, err := body.Read(got); n != 0 || !errors.Is(err, errLoanEnded) {
		t.Errorf("read %d bytes: %v", n, err)
	}
}

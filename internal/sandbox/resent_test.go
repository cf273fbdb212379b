package sandbox

import (
	"testing"
	"time"
)

// COR-1 and COR-4.
func TestAResendsTimeGoesToTheCommandsThatLostIt(t *testing.T) {
	const attempt = 2 * time.Second
	y := newYard(t)
	b := y.create(t, nil)
	b.begin("saved", -1)
	b.begin("twice", -1)
	time.Sleep(2 * attempt)
	b.commands.NoteResent(attempt)
	b.commands.NoteResent(attempt / 2) // another request, which was open beside it
	b.begin("later", -1)
	time.Sleep(attempt / 4)
	equal(t, b.finish("later").PauseUs, 0)
	lost := time.Duration(b.finish("twice").PauseUs) * time.Microsecond
	equal(t, lost >= attempt && lost < attempt*3/2, true)
	wantAtLeast(t, y.start(t, b.snapshot(), Options{Child: true}).finish("saved").PauseUs, attempt)
}

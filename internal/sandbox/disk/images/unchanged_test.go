package images

import (
	"net"
	"net/rpc"
	"testing"
)

func TestAllThatIsUnchangedIsReportedHoweverScattered(t *testing.T) {
	const size, everyOther = 3 << 30, 0x5555555555555555
	whole := []Extent{{At: 1 << 20, Length: size}}
	im, o := newImage(-1, 4<<30), &original{size: size, note: []byte("note"), overwritten: make([]uint64, size/BlockSize/wordBits+1)}
	for i := range o.overwritten {
		o.overwritten[i] = everyOther
	}
	calls := rpc.NewServer()
	if err := calls.RegisterName("Images", &controller{&server{images: map[uint64]*image{1: im}}}); err != nil || im.share(o, whole) != nil {
		t.Fatal("no image", err)
	}
	ours, theirs := net.Pipe()
	go calls.ServeConn(theirs)
	client := &Client{rpc: rpc.NewClient(ours)}
	defer client.Close()
	runs := 0
	for u, err := range (&Image{client, 1}).Unchanged(whole) {
		if runs += len(u.Extents); err != nil || len(u.Moved) > 0 {
			t.Fatalf("%d runs have moved: %v", len(u.Moved), err)
		}
	}
	if runs != size/BlockSize/2 {
		t.Fatalf("%d runs are unchanged", runs)
	}
}

package procstat

import (
	"testing"
	"testing/synctest"

	"github.com/hanwen/go-fuse/v2/fuse"
)

func TestOneSandboxsReadersLeaveTurnsForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow, other = 1, 2
		goOn := make(chan struct{})
		defer close(goOn)
		fs := New(func(file Usage) []byte {
			if file.Run == slow {
				<-goOn
			}
			return []byte("text")
		})
		read := func(run uint64, user uint32) {
			var entry fuse.EntryOut
			fs.Lookup(nil, &fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}, Usage{Run: run}.Name(), &entry)
			in := &fuse.ReadIn{Size: 100}
			in.NodeId, in.Uid = entry.NodeId, uint32(run)<<20+user
			fs.Read(nil, in, nil)
		}
		for user := range uint32(2 * maxReaders) {
			go read(slow, user)
		}
		synctest.Wait()
		answered := make(chan struct{}, 1)
		go func() { read(other, 0); answered <- struct{}{} }()
		if synctest.Wait(); len(answered) == 0 {
			t.Error("another sandbox's read is still waiting")
		}
	})
}

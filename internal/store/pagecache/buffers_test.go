package pagecache

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyBuffersThatRestLoseTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool slabPool
		var all [3][]byte
		var giveBack [3]func()
		for i := range all {
			all[i], giveBack[i] = pool.borrow(slabUnits * unitSize)
			all[i][0] = 1
		}
		for _, f := range giveBack {
			f()
		}
		time.Sleep(slabRest * 3 / 2)
		held, _ := pool.borrow(1)
		time.Sleep(3 * slabRest)
		if held[0] != 1 || all[1][0] != 0 || all[2][0] != 0 {
			t.Error("the wrong buffers were emptied")
		}
	})
}

func TestBuffersDoNotOverlap(t *testing.T) {
	var pool slabPool
	var held [20][]byte
	var giveBack [len(held)]func()
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		i := random.IntN(len(held))
		if bytes.Count(held[i], []byte{byte(i)}) != len(held[i]) {
			t.Fatal("another buffer has overwritten this one")
		}
		if held[i] != nil {
			giveBack[i]()
		}
		size := random.IntN(10 << 20 >> random.IntN(12))
		if held[i], giveBack[i] = pool.borrow(size); len(held[i]) != size {
			t.Fatalf("got %d bytes for %d", len(held[i]), size)
		}
		held[i] = held[i][:cap(held[i])]
		copy(held[i], bytes.Repeat([]byte{byte(i)}, len(held[i])))
	}
}

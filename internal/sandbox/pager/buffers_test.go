package pager

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyBuffersThatRestLoseTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pool bufferPool
		for range 3 {
			buf, _ := borrow(1)
			buf[0] = 1
			pool.put(buf)
		}
		time.Sleep(bufferRest * 3 / 2)
		held := pool.take()
		time.Sleep(3 * bufferRest)
		if held[0] != 1 || pool.take()[0] != 0 || pool.take()[0] != 0 || pool.take() != nil {
			t.Error("the wrong buffers were emptied")
		}
	})
}

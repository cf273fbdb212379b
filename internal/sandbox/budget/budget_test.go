package budget

import "testing"

func TestOnlyWhatIsHeldAtOnceCounts(t *testing.T) {
	const size = 10 << 20
	pool := NewPool(size)
	first, account := pool.Open(t.Context())
	for range 10 {
		if Restart(first); Spend(first, size) != nil {
			t.Fatal("earlier tries count against a capture")
		}
	}
	second, other := pool.Open(t.Context())
	if Spend(second, allowance) != nil || Spend(second, size) != ErrShort || other.Close() != ErrShort {
		t.Error("a second capture should have its allowance and little more")
	}
	alone, done, _ := pool.Alone(t.Context())
	defer done()
	if alone, _ = pool.Open(alone); Spend(alone, 2*size) != nil || Spend(alone, 2) != ErrTooLarge {
		t.Error("a capture that is alone should have twice the pool")
	}
	if account.Close() != nil || pool.free.Load() != size {
		t.Errorf("%d bytes are free at the end", pool.free.Load())
	}
}

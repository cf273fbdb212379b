package load

import (
	"context"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/faults/record"
)

// Delete removes a snapshot.
func (d *Driver) Delete(snapshot string) {
	d.call(record.Op{Kind: record.Delete, Snapshot: snapshot}, func(ctx context.Context, _ *record.Op) error {
		return d.Yard.Snapshot(snapshot).Delete(ctx)
	})
}

// Collect runs a cycle of compaction and collection. Bytes is what it rewrote, and Count the packs that it deleted.
func (d *Driver) Collect() record.Op {
	return d.call(record.Op{Kind: record.Collect}, func(ctx context.Context, op *record.Op) error {
		res, err := d.Yard.Collect(ctx)
		op.Bytes, op.Count = res.GetRewrittenBytes(), int(res.GetDeletedPacks())
		return err
	})
}

// Evict empties one host's caches, or those of all.
func (d *Driver) Evict(host string) {
	d.call(record.Op{Kind: record.Evict, Host: host}, func(ctx context.Context, _ *record.Op) error {
		// A host that is down has no caches, and is not worth the wait.
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		return d.Yard.Evict(ctx, host)
	})
}

// Fsck has the cluster check its store.
func (d *Driver) Fsck(quick bool) record.Op {
	return d.call(record.Op{Kind: record.Fsck}, func(ctx context.Context, op *record.Op) error {
		res, err := client.Call(ctx, d.Yard, d.Yard.Yard.Fsck, &api.FsckRequest{Quick: quick})
		op.Broken, op.Leaked, op.Bytes = slices.Concat(res.GetMissing(), res.GetDamaged()), res.GetLeaked(), res.GetStoredBytes()
		return err
	})
}

// Hosts returns the live hosts, and records the memory of the fullest.
func (d *Driver) Hosts() (live []*api.HostStatus) {
	d.call(record.Op{Kind: record.Status}, func(ctx context.Context, op *record.Op) error {
		res, err := d.Yard.Status(ctx, true)
		for _, h := range res.GetHosts() {
			if h.State != "live" {
				continue
			}
			live = append(live, h)
			if used, limit := h.Load.GetMemoryUsed(), h.Load.GetMemoryLimit(); op.Limit == 0 || int64(limit-used) < int64(op.Limit-op.Bytes) {
				op.Host, op.Bytes, op.Limit = h.Name, used, limit
			}
		}
		return err
	})
	return live
}

// Census lists the run's sandboxes and snapshots, and returns the snapshots.
func (d *Driver) Census() (snapshots []string) {
	d.call(record.Op{Kind: record.Census, Listed: map[string]string{}}, func(ctx context.Context, op *record.Op) error {
		boxes, err := d.Yard.ListSandboxes(ctx, d.labels("", nil))
		if err != nil {
			return err
		}
		for _, b := range boxes {
			op.Listed[b.Id] = b.Labels["token"]
		}
		snaps, err := d.Yard.ListSnapshots(ctx, d.labels("", nil))
		for _, s := range snaps {
			op.Listed[s.Id], snapshots = s.Labels["token"], append(snapshots, s.Id)
		}
		return err
	})
	return snapshots
}

// Begin notes what the store holds. Nothing else may use the cluster until Finish.
func (d *Driver) Begin() (stored uint64) {
	d.Collect()
	stored = d.Fsck(true).Bytes
	d.Log.Add(record.Op{Kind: record.Begin, Bytes: stored})
	return stored
}

// Finish checks the store, deletes all that the run made, and waits for the store to shrink to what Begin found.
func (d *Driver) Finish(stored uint64) {
	d.Collect()
	d.Fsck(false)
	snapshots := d.Census()
	d.All(record.Destroy, nil)
	for _, id := range snapshots {
		d.Delete(id)
	}
	d.Census()
	var last record.Op
	for deadline := time.Now().Add(d.Patience / 2); ; time.Sleep(time.Second) {
		d.Collect()
		if last = d.Fsck(true); last.Bytes <= stored && len(last.Leaked) == 0 || time.Now().After(deadline) {
			break
		}
	}
	d.Witness.flush(d.Log)
	d.Log.Add(record.Op{Kind: record.Finish, Bytes: last.Bytes, Leaked: last.Leaked})
}

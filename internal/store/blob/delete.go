package blob

import (
	"context"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

// DeleteBatch is how many objects S3 deletes in one request.
const DeleteBatch = 1000

// deletesAtOnce is for objects that have to be deleted singly.
const deletesAtOnce = 32

// DeleteAll removes those of the objects that exist, in as few requests as the store allows. After an error any of them may be left.
func DeleteAll(ctx context.Context, store Store, names []string) error {
	s, prefix := bucketOf(store)
	if s == nil {
		return eachAtOnce(ctx, names, store.Delete)
	}
	objects := make([]object, len(names))
	for i, name := range names {
		objects[i].name = prefix + name
		if err := checkCall(ctx, objects[i].name); err != nil {
			return err
		}
	}
	return s.removeAll(ctx, objects)
}

// bucketOf returns nil for a store that is not S3's.
func bucketOf(store Store) (_ *s3Store, prefix string) {
	for p, ok := store.(prefixed); ok; p, ok = store.(prefixed) {
		store, prefix = p.store, p.prefix+prefix
	}
	s, _ := store.(*s3Store)
	return s, prefix
}

func eachAtOnce[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(deletesAtOnce)
	for _, item := range items {
		all.Go(func() error { return do(ctx, item) })
	}
	return all.Wait()
}

// An object without a version is the current one.
type object struct{ name, version string }

func (s *s3Store) Delete(ctx context.Context, name string) error {
	if err := checkCall(ctx, name); err != nil {
		return err
	}
	return s.remove(ctx, object{name: name})
}

func (s *s3Store) remove(ctx context.Context, o object) error {
	_, err := call(ctx, s.endpoints, s.other, 0, func(ctx context.Context, c *minio.Core) (struct{}, error) {
		return struct{}{}, c.RemoveObject(ctx, s.bucket, o.name, minio.RemoveObjectOptions{VersionID: o.version})
	})
	if code := errorCode(err); code == minio.NoSuchKey || code == minio.NoSuchVersion {
		return nil
	}
	return describe("delete", o.name, err)
}

// removeAll deletes singly whatever a batch's answer does not call deleted. Not every S3 has batches.
func (s *s3Store) removeAll(ctx context.Context, objects []object) error {
	for batch := range slices.Chunk(objects, DeleteBatch) {
		if len(batch) > 1 && !s.isGoogle {
			gone, err := call(ctx, s.endpoints, s.long, 8*sizeUnit, func(ctx context.Context, c *minio.Core) (map[object]bool, error) {
				return s.tryBatch(ctx, c, batch)
			})
			if err != nil {
				return describe("delete", batch[0].name+" and others", err)
			}
			left := slices.DeleteFunc(slices.Clone(batch), func(o object) bool { return gone[o] })
			if err := eachAtOnce(ctx, left, s.remove); err != nil {
				return err
			}
		} else if err := eachAtOnce(ctx, batch, s.remove); err != nil {
			return err
		}
	}
	return nil
}

// tryBatch returns the objects that are gone. It fails only if another try may do better.
func (s *s3Store) tryBatch(ctx context.Context, c *minio.Core, batch []object) (map[object]bool, error) {
	infos := make([]minio.ObjectInfo, len(batch))
	for i, o := range batch {
		infos[i] = minio.ObjectInfo{Key: o.name, VersionID: o.version}
	}
	results, err := c.RemoveObjectsWithIter(ctx, s.bucket, slices.Values(infos), minio.RemoveObjectsOptions{})
	if err != nil {
		return nil, err
	}
	gone := map[object]bool{}
	for r := range results {
		reply := minio.ToErrorResponse(r.Err)
		switch {
		case r.Err == nil:
			gone[object{r.ObjectName, r.ObjectVersionID}] = true
		case reply.Code != "" && reply.StatusCode == 0: // of one object
		case isFinal(r.Err), reply.StatusCode == http.StatusNotImplemented, r.Err == io.EOF, errors.As(r.Err, new(xml.UnmarshalError)):
		default:
			return nil, r.Err
		}
	}
	return gone, ctx.Err()
}

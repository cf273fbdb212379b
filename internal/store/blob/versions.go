package blob

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// mostPurged bounds the memory of one round of PurgeVersions.
const mostPurged = 200_000

// PurgeVersions frees what a bucket with versions has kept of the store's objects for longer than keep since they were deleted.
// A lifecycle rule for old versions sets another time, and is left to do it if it takes them all. It does nothing if it cannot tell whether there are versions.
// Before each batch it asks what to spare, and stops at an error.
func PurgeVersions(ctx context.Context, store Store, keep time.Duration, ask func() (spare func(name string) bool, err error)) error {
	s, prefix := bucketOf(store)
	if s == nil || !s.keepsVersions(ctx) {
		return nil
	}
	rules, err := s.rules(ctx)
	for _, rule := range rules {
		if expiry := rule.NoncurrentVersionExpiration; strings.EqualFold(rule.Status, "Enabled") && !expiry.IsDaysNull() && covers(rule, prefix) {
			if expiry.NewerNoncurrentVersions == 0 && coversAll(rule, prefix) { // an object of ours has only one version
				return nil
			}
			keep = max(keep, time.Duration(min(expiry.NoncurrentDays, 100*365))*24*time.Hour)
		}
	}
	for more := true; more && err == nil; {
		var old []object
		old, err = call(ctx, s.endpoints, s.long, sizeUnit, func(ctx context.Context, c *minio.Core) ([]object, error) {
			return s.oldVersions(ctx, c, prefix, time.Now().Add(-keep))
		})
		more = false
		for i := 0; i < len(old) && err == nil; i += DeleteBatch {
			spare, refusal := ask()
			if refusal != nil {
				return refusal
			}
			batch := slices.DeleteFunc(old[i:min(i+DeleteBatch, len(old))], func(o object) bool { return spare(strings.TrimPrefix(o.name, prefix)) })
			more, err = more || len(old) == mostPurged && len(batch) > 0, s.removeAll(ctx, batch)
		}
	}
	if err != nil {
		return fmt.Errorf("bucket %s keeps every deleted object as a version: give it a rule that expires those, "+
			"or the key s3:GetLifecycleConfiguration, s3:ListBucketVersions and s3:DeleteObjectVersion: %w", s.bucket, err)
	}
	return nil
}

// keepsVersions is false while they are suspended. Nothing is added then, and the id of an old version may come to mean a new one.
func (s *s3Store) keepsVersions(ctx context.Context) bool {
	config, err := readSetting(ctx, s, func(ctx context.Context, c *minio.Core) (minio.BucketVersioningConfiguration, error) {
		return c.GetBucketVersioning(ctx, s.bucket)
	})
	return err == nil && config.Enabled()
}

// oldVersions lists what was superseded before then. The marker of a deletion comes only once it is alone, as it hides what is beneath it.
func (s *s3Store) oldVersions(ctx context.Context, c *minio.Core, prefix string, before time.Time) (old []object, _ error) {
	var newer minio.ObjectInfo // each name's versions come newest first
	endName := func() {
		if newer.IsLatest && newer.IsDeleteMarker && newer.LastModified.Before(before) {
			old = append(old, object{newer.Key, newer.VersionID})
		}
	}
	listed := int64(0)
	for o := range c.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: true}) {
		switch {
		case o.Err != nil:
			return nil, o.Err
		case o.VersionID == "": // deleting that would delete the current one
			return nil, fmt.Errorf("%w: a version of %s has no id", errRejected, o.Key)
		case o.Key != newer.Key:
			endName()
		case !o.IsLatest && newer.LastModified.Before(before):
			old = append(old, object{o.Key, o.VersionID})
		}
		if len(old) == mostPurged {
			return old, nil
		}
		listed++
		report(ctx, listed)
		newer = o
	}
	endName()
	return old, ctx.Err()
}

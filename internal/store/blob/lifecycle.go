package blob

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
)

// ErrLifecycle says that a bucket's own rules can take saved state away. A live pack may be of any age.
var ErrLifecycle = errors.New("the bucket's lifecycle rules can destroy saved state")

// instantClasses are the storage classes from which an object can still be read at once.
var instantClasses = []string{"", "STANDARD", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR"}

// CheckLifecycle returns ErrLifecycle if a rule of the store's bucket can delete or archive the store's objects.
// Any other error says that the rules could not be read.
func CheckLifecycle(ctx context.Context, store Store) error {
	s, prefix := bucketOf(store)
	if s == nil {
		return nil
	}
	rules, err := s.rules(ctx)
	if err != nil {
		return err
	}
	for _, rule := range rules {
		if harm := harmOf(rule); harm != "" && covers(rule, prefix) {
			return fmt.Errorf("%w: rule %q of %s %s; remove it, or give it a prefix outside %q", ErrLifecycle, rule.ID, s.bucket, harm, prefix)
		}
	}
	return nil
}

// A rule is minio's with all its transitions, of which that keeps only the last.
type rule struct {
	lifecycle.Rule
	Transitions []lifecycle.Transition `xml:"Transition"`
}

func (s *s3Store) rules(ctx context.Context) ([]rule, error) {
	rules, err := readSetting(ctx, s, func(ctx context.Context, c *minio.Core) ([]rule, error) {
		var document bytes.Buffer
		if _, err := c.GetBucketLifecycle(context.WithValue(ctx, replyKey{}, &document), s.bucket); err != nil {
			return nil, err
		}
		var config struct {
			Rules []rule `xml:"Rule"`
		}
		err := xml.Unmarshal(document.Bytes(), &config)
		return config.Rules, err
	})
	if err != nil {
		return nil, fmt.Errorf("cannot read the lifecycle rules of bucket %s: %w", s.bucket, err)
	}
	return rules, nil
}

type replyKey struct{}

// copyReplies copies a reply's body to the buffer that its context has under replyKey.
type copyReplies struct{ http.RoundTripper }

func (c copyReplies) RoundTrip(req *http.Request) (*http.Response, error) {
	res, err := c.RoundTripper.RoundTrip(req)
	if to, ok := req.Context().Value(replyKey{}).(*bytes.Buffer); ok && err == nil {
		to.Reset()
		res.Body = struct {
			io.Reader
			io.Closer
		}{io.TeeReader(res.Body, to), res.Body}
	}
	return res, err
}

// readSetting returns zero for one that the bucket does not have.
func readSetting[T any](ctx context.Context, s *s3Store, read func(context.Context, *minio.Core) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, ProbeTimeout)
	defer cancel()
	return call(ctx, s.endpoints, s.other, 0, func(ctx context.Context, c *minio.Core) (none T, _ error) {
		setting, err := read(ctx, c)
		if code := errorCode(err); code == "NoSuchLifecycleConfiguration" || code == minio.NotImplemented {
			return none, nil
		}
		if errors.As(err, new(xml.UnmarshalError)) { // some other document, which another try would bring again
			err = fmt.Errorf("%w: %w", errRejected, err)
		}
		return setting, err
	})
}

// harmOf says what a rule does to current objects, if that loses them. Old versions are of objects that we have deleted.
func harmOf(rule rule) string {
	switch {
	case strings.EqualFold(rule.Status, "Disabled"):
		return ""
	case !strings.EqualFold(rule.Status, "Enabled"): // as Google Cloud Storage's are
		return "is not in S3's form, and may delete objects"
	case !rule.Expiration.IsDaysNull() || !rule.Expiration.IsDateNull() || !rule.AllVersionsExpiration.IsNull():
		return "deletes objects by their age"
	}
	for _, move := range rule.Transitions {
		if !slices.Contains(instantClasses, move.StorageClass) {
			return "moves objects to " + move.StorageClass + ", where they cannot be read"
		}
	}
	return ""
}

// covers reports whether a rule can choose an object beneath prefix. Ours have no tags.
func covers(rule rule, prefix string) bool {
	filter := rule.RuleFilter
	chosen := cmp.Or(rule.Prefix, filter.Prefix, filter.And.Prefix)
	return filter.Tag.IsEmpty() && len(filter.And.Tags) == 0 && (strings.HasPrefix(prefix, chosen) || strings.HasPrefix(chosen, prefix))
}

// coversAll reports whether a rule that covers prefix chooses every object there.
func coversAll(rule rule, prefix string) bool {
	filter := rule.RuleFilter
	return strings.HasPrefix(prefix, cmp.Or(rule.Prefix, filter.Prefix, filter.And.Prefix)) &&
		cmp.Or(filter.ObjectSizeLessThan, filter.ObjectSizeGreaterThan, filter.And.ObjectSizeLessThan, filter.And.ObjectSizeGreaterThan) == 0
}

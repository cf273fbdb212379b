package blob

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	openTimeout = 30 * time.Second
	listPage    = 1000
	// maxObjectSize bounds what a reply can make a reader allocate.
	maxObjectSize = 1 << 30
)

// s3Store is a bucket behind one or more equivalent endpoints. The store must be strongly consistent, as S3 and
// Ceph are.
type s3Store struct {
	bucket       string
	endpoints    *endpoints
	reads, other *pace
	window       sendWindow
	// long is for tries that do much at once, which are never hedged.
	long                *pace
	isExpress, isGoogle bool
	// limitsNames says that a name may be changed only once a second. The refusal looks like that of a store that is overloaded.
	limitsNames bool
	// wantsChecksum says that the store's ETags are no MD5s, as under SSE-KMS. refusesChecksum says that it takes no other.
	wantsChecksum, refusesChecksum atomic.Bool
}

type s3Config struct {
	hosts          []string
	bucket, region string
	tls            bool
	// key is the URL's own, if it has one. source is its "credentials".
	key    *credentials.Credentials
	source string
}

// Hosts returns the servers that a store's URL names, if any.
func Hosts(url string) []string {
	if rest, ok := strings.CutPrefix(url, "s3://"); ok {
		cfg, _ := parseS3(rest) // Open reports a bad URL
		return cfg.hosts
	}
	return nil
}

// parseS3 reads what follows "s3://". Its errors never quote the URL, which holds a secret.
func parseS3(rest string) (s3Config, error) {
	var cfg s3Config
	if at := strings.LastIndex(rest, "@"); at >= 0 {
		key, secret, found := strings.Cut(rest[:at], ":")
		secret, err := url.PathUnescape(secret)
		if !found || err != nil {
			return cfg, errors.New("the store's credentials must be KEY:SECRET, with any % written as %25")
		}
		cfg.key, rest = credentials.NewStaticV4(key, secret, ""), rest[at+1:]
	}
	rest, rawQuery, _ := strings.Cut(rest, "?")
	hosts, bucket, _ := strings.Cut(rest, "/")
	cfg.hosts, cfg.bucket = strings.Split(hosts, ","), strings.TrimSuffix(bucket, "/")
	query, err := url.ParseQuery(rawQuery)
	cfg.region = cmp.Or(query.Get("region"), s3utils.GetRegionFromURL(url.URL{Host: cfg.hosts[0]}), os.Getenv("AWS_REGION"), "us-east-1")
	tls := cmp.Or(query.Get("tls"), "1")
	cfg.tls = tls == "1"
	if cfg.source = query.Get("credentials"); cfg.source != "" && cfg.key != nil {
		return cfg, errors.New("give the store's URL either KEY:SECRET@ or credentials=")
	}
	query.Del("credentials")
	query.Del("region")
	query.Del("tls")
	if err != nil || len(query) > 0 || tls != "0" && tls != "1" || hosts == "" || cfg.bucket == "" || strings.Contains(cfg.bucket, "/") {
		return cfg, errors.New("an S3 store is s3://[KEY:SECRET@]host:port[,host:port...]/bucket[?tls=0&region=NAME&credentials=role|/FILE]")
	}
	return cfg, nil
}

func newTransport(tls bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(tls)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = 128
	transport.DialContext = newDialer().DialContext
	transport.ResponseHeaderTimeout = 0 // only its call may give up a first try
	return transport, nil
}

func (cfg s3Config) newClient(host string, keys *credentials.Credentials, sender http.RoundTripper) (*minio.Core, error) {
	options := &minio.Options{Creds: keys, Secure: cfg.tls, Region: cfg.region, Transport: sender, MaxRetries: 1}
	if s3utils.IsS3ExpressBucket(cfg.bucket) && s3utils.IsAmazonEndpoint(url.URL{Host: host}) {
		return newExpressClient(host, options)
	}
	return minio.NewCore(host, options)
}

func openS3(ctx context.Context, rest string) (Store, error) {
	cfg, err := parseS3(rest)
	if err != nil {
		return nil, err
	}
	transport, err := newTransport(cfg.tls)
	if err != nil {
		return nil, err
	}
	keys, sender, err := cfg.authorize(ctx, checkListings{copyReplies{transport}})
	if err != nil {
		return nil, err
	}
	s := &s3Store{
		bucket: cfg.bucket, endpoints: &endpoints{}, window: sendWindow{size: firstWindow},
		reads: newReadPace(), other: newPace(200 * time.Millisecond), long: newPace(time.Hour),
		isExpress: s3utils.IsS3ExpressBucket(cfg.bucket), isGoogle: s3utils.IsGoogleEndpoint(url.URL{Host: cfg.hosts[0]}),
	}
	if s.limitsNames = s.isGoogle || strings.HasSuffix(cfg.hosts[0], ".r2.cloudflarestorage.com"); s.limitsNames {
		s.other.floor = time.Second
	}
	for _, host := range cfg.hosts {
		client, err := cfg.newClient(host, keys, sender)
		if err != nil {
			return nil, fmt.Errorf("S3 endpoint: %w", err)
		}
		s.endpoints.all = append(s.endpoints.all, &endpoint{client: client})
	}
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var mu sync.Mutex
	misconfigured := map[*minio.Core]bool{}
	_, err = call(ctx, s.endpoints, s.other, 0, func(ctx context.Context, c *minio.Core) (bool, error) {
		exists, err := c.BucketExists(ctx, s.bucket)
		if cause := explainTLS(err); cause != nil {
			mu.Lock()
			defer mu.Unlock()
			misconfigured[c] = true
			if len(misconfigured) == len(cfg.hosts) {
				giveUp(cause)
			}
		}
		if err == nil && !exists {
			slog.Warn("the bucket does not exist, and is being made; if you meant another, stop and correct the store's URL", "bucket", s.bucket)
			err = c.MakeBucket(ctx, s.bucket, minio.MakeBucketOptions{Region: cfg.region})
		}
		if errorCode(err) == minio.BucketAlreadyOwnedByYou {
			err = nil
		}
		return exists, err
	})
	if errors.Is(err, context.Canceled) {
		err = context.Cause(ctx)
	}
	if minio.ToErrorResponse(err).StatusCode == http.StatusForbidden {
		err = fmt.Errorf("%w; check the key and secret, what they may do, the region, and this machine's clock", err)
	}
	if err != nil {
		return nil, fmt.Errorf("open bucket %s: %w", s.bucket, err)
	}
	return s, nil
}

// explainTLS returns an error with its remedy for a failure of TLS that no retry can cure, and otherwise nil.
func explainTLS(err error) error {
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return fmt.Errorf("%w; SSL_CERT_FILE names the file of a private authority", err)
	}
	if err != nil && strings.Contains(err.Error(), http.ErrSchemeMismatch.Error()) { // minio does not wrap it
		return fmt.Errorf("%w; add ?tls=0 to the store's URL", err)
	}
	return nil
}

func errorCode(err error) string { return minio.ToErrorResponse(err).Code }

// errRejected is an endpoint's answer that has failed the caller's check.
var errRejected = errors.New("the bytes are not the expected ones")

// isFinal reports whether err is an endpoint's considered answer, which another try there would only repeat.
func isFinal(err error) bool {
	switch e := minio.ToErrorResponse(err); {
	case errors.Is(err, errRejected):
		return true
	case e.StatusCode == http.StatusNotFound && e.XMLName.Local != "Error":
		return false // a proxy's, for which minio has made up NoSuchKey
	case e.StatusCode == http.StatusRequestTimeout, e.StatusCode == http.StatusTooManyRequests,
		e.Code == "RequestTimeout", e.Code == "BadDigest", e.Code == "IncompleteBody", e.Code == "OperationAborted":
		return false
	default:
		return e.StatusCode >= 400 && e.StatusCode < 500
	}
}

// isAboutObject tells a refusal that says something of an object from one of a key or a clock.
func isAboutObject(err error) bool {
	return errors.Is(err, errRejected) || errorCode(err) == minio.NoSuchKey
}

func (s *s3Store) Get(ctx context.Context, name string, off, n int64) ([]byte, error) {
	if err := errors.Join(checkCall(ctx, name), checkRange(off, n)); err != nil {
		return nil, err
	}
	limit, expected := min(n, maxObjectSize), min(n, maxObjectSize)
	if n == ToEnd {
		limit, expected = maxObjectSize, 4<<20
	}
	data, err := callKnocking(ctx, s.endpoints, s.reads, expected, s.knock(name), func(ctx context.Context, c *minio.Core) ([]byte, error) {
		data, isObjects, err := s.read(ctx, c, name, off, limit)
		isRight, checked := ctx.Value(checkKey{}).(func([]byte) bool)
		switch {
		case err != nil || !checked || isRight(data):
			return data, err
		case isObjects:
			return data, errRejected
		}
		return nil, errors.New("the reply is not the expected bytes, and nothing shows that it is the object's")
	})
	if errors.Is(err, errRejected) {
		err = nil
	} else if errorCode(err) == minio.NoSuchKey {
		err = ErrNotFound
	}
	return data, describe("get", name, err)
}

// knock asks whether an object exists, which only the disk that has it, or is to have it, can say.
func (s *s3Store) knock(name string) func(context.Context, *minio.Core) {
	return func(ctx context.Context, c *minio.Core) {
		_, _ = c.StatObject(ctx, s.bucket, name, minio.StatObjectOptions{}) // any answer will do, and the try finds what is wrong
	}
}

// read is one try at up to limit bytes. A proxy's own page may have the status 200, so isObjects says that the reply
// was a range, or had the ETag that S3 gives such bytes.
func (s *s3Store) read(ctx context.Context, c *minio.Core, name string, off, limit int64) (data []byte, isObjects bool, err error) {
	var opts minio.GetObjectOptions
	opts.Set("Range", fmt.Sprintf("bytes=%d-%d", off, off+max(limit, 1)-1))
	body, info, header, err := c.GetObject(ctx, s.bucket, name, opts)
	if errorCode(err) == minio.InvalidRange {
		return nil, true, nil
	} else if err != nil {
		return nil, false, err
	}
	defer body.Close()
	contentRange := header.Get("Content-Range")
	if !isWholeRange(contentRange, info.Size, off, max(limit, 1)) {
		return nil, false, errors.New("the reply is not the range that was asked for")
	}
	data = make([]byte, min(info.Size, limit))
	_, err = io.ReadFull(&watchedReader{ctx: ctx, body: body}, data)
	return data, contentRange != "" || strings.EqualFold(info.ETag, fmt.Sprintf("%x", md5.Sum(data))), err
}

// isWholeRange reports whether a reply of that length has all that its object has of n bytes from off.
func isWholeRange(contentRange string, length, off, n int64) bool {
	if contentRange == "" || length < 0 { // the whole object
		return length == 0 || length > 0 && off == 0
	}
	var first, last, size int64
	_, err := fmt.Sscanf(contentRange, "bytes %d-%d/%d", &first, &last, &size)
	return err == nil && first == off && length == last-first+1 && length >= min(n, size-off)
}

func (s *s3Store) List(ctx context.Context, prefix string, fn func(Info) error) error {
	if s.isExpress {
		return s.listExpress(ctx, prefix, fn)
	}
	for after := ""; ; {
		opts := minio.ListObjectsOptions{Prefix: prefix, Recursive: true, StartAfter: after, MaxKeys: listPage}
		page, err := call(ctx, s.endpoints, s.other, 1<<20, func(ctx context.Context, c *minio.Core) ([]Info, error) {
			if err := s.passGuard(ctx, c); err != nil {
				return nil, err
			}
			var page []Info
			for o := range c.ListObjectsIter(ctx, s.bucket, opts) {
				if o.Err != nil {
					return nil, o.Err
				}
				if page = append(page, infoOf(o)); len(page) == listPage {
					break
				}
			}
			return page, ctx.Err() // a cancelled listing just stops
		})
		if err != nil {
			return describe("list", prefix, err)
		}
		for _, info := range page {
			if err := fn(info); err != nil {
				return err
			}
			after = info.Name
		}
		if len(page) < listPage {
			return nil
		}
	}
}

// checkListings fails a try that is answered with a proxy's own page, which minio would take for an empty listing.
type checkListings struct{ http.RoundTripper }

func (c checkListings) RoundTrip(req *http.Request) (*http.Response, error) {
	res, err := c.RoundTripper.RoundTrip(req)
	if err != nil || res.StatusCode != http.StatusOK || !req.URL.Query().Has("list-type") {
		return res, err
	}
	body := bufio.NewReader(res.Body)
	start, _ := body.Peek(1024) // a shorter reply is there whole
	// S3 calls it ListBucketResult, and some of its imitations ListBucketV2Result or ListObjectsV2Output.
	if !bytes.Contains(start, []byte("ListBucket")) && !bytes.Contains(start, []byte("ListObjects")) {
		res.Body.Close()
		return nil, errors.New("the reply is not a listing")
	}
	res.Body = struct {
		io.Reader
		io.Closer
	}{body, res.Body}
	return res, nil
}

func infoOf(o minio.ObjectInfo) Info {
	return Info{Name: o.Key, Size: o.Size, Modified: o.LastModified}
}

func describe(verb, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s: %w", verb, name, err)
}

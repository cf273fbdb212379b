package blob

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
)

func (s *s3Store) Put(ctx context.Context, name string, data []byte) error {
	if err := checkCall(ctx, name); err != nil {
		return err
	}
	// MD5 is the one check that every S3 but Express makes before it acknowledges.
	sum := md5.Sum(data)
	holdRename(ctx, true)
	sending, leave, err := s.window.enter(ctx, int64(len(data)))
	if err != nil {
		return describe("put", name, err)
	}
	holdRename(ctx, false)
	defer leave()
	ctx = WithCheck(sending, func([]byte) bool { return true }) // a refusal is the answer only once every endpoint has had its turn
	lent := lend(data)
	defer lent.end()
	var failed atomic.Bool
	put := func(withChecksum bool) error {
		_, err := callKnocking(ctx, s.endpoints, s.other, int64(len(data)), s.knock(name), func(ctx context.Context, c *minio.Core) (struct{}, error) {
			return struct{}{}, s.writeGuarded(ctx, c, name, func() error {
				err := s.tryPut(ctx, c, name, lent, sum[:], withChecksum)
				if err != nil && ctx.Err() == nil {
					failed.Store(true)
				}
				return err
			})
		})
		return err
	}
	onTrial := s.wantsChecksum.Load() && !s.refusesChecksum.Load() && !s.isExpress
	if err = put(onTrial || s.isExpress); onTrial && isFinal(err) {
		if err = put(false); err == nil {
			s.refusesChecksum.Store(true)
		}
	}
	if IsUnanswered(err) && failed.Load() {
		err = fmt.Errorf("%w: %w", errTriesFailed, err)
	}
	return describe("put", name, err)
}

var errTriesFailed = errors.New("all its attempts have failed")

// IsUnanswered reports whether a Put has only run out of its time, before CallTimeout and with no try that failed. The store may just be busy.
func IsUnanswered(err error) bool {
	return errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, errTriesFailed) && !IsSilent(err)
}

// tryPut succeeds only on proof that the store has the bytes. A proxy's own page may have the status 200 too, and even an ETag.
func (s *s3Store) tryPut(ctx context.Context, c *minio.Core, name string, data *loan, sum []byte, withChecksum bool) error {
	opts := minio.PutObjectOptions{DisableContentSha256: true}
	var digest, checksum string
	if !s.isExpress {
		digest = base64.StdEncoding.EncodeToString(sum)
	}
	if withChecksum {
		if err := data.use(func(data []byte) error {
			checksum = minio.ChecksumCRC32C.ChecksumBytes(data).Encoded()
			return nil
		}); err != nil {
			return err
		}
		opts.UserMetadata = map[string]string{minio.ChecksumCRC32C.Key(): checksum}
	}
	info, err := c.PutObject(ctx, s.bucket, name, &watchedReader{ctx: ctx, body: data.reader()}, data.size, digest, "", opts)
	if withChecksum && minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented {
		return fmt.Errorf("%w: %w", errRejected, err)
	}
	if IsFull(err) { // whose status would have it tried for minutes, and then reported as silence
		return refusal{err}
	}
	if err != nil || strings.EqualFold(info.ETag, hex.EncodeToString(sum)) || withChecksum && info.ChecksumCRC32C == checksum {
		return err
	}
	if err = s.confirm(ctx, c, name, data); err == nil {
		s.wantsChecksum.Store(true)
	}
	return err
}

// confirm reads an object back. Its error is never final, as the write is to be tried again.
func (s *s3Store) confirm(ctx context.Context, c *minio.Core, name string, data *loan) error {
	got, _, err := s.read(ctx, c, name, 0, data.size+1)
	if err != nil {
		return fmt.Errorf("the write was acknowledged, and reading it back gave: %s", err.Error())
	}
	return data.use(func(data []byte) error {
		if !bytes.Equal(got, data) {
			return errors.New("the write was acknowledged, and other bytes were read back")
		}
		return nil
	})
}

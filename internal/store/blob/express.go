package blob

import (
	"context"
	"strings"

	"github.com/minio/minio-go/v7"
)

// newExpressClient is for a directory bucket on AWS, whichever of AWS's hosts the URL names. Only when minio is given the region's
// control endpoint does it send objects to the bucket's zone and sign them for s3express. Otherwise it sends them to ordinary S3.
func newExpressClient(host string, options *minio.Options) (*minio.Core, error) {
	client, err := minio.NewCore("s3express-control."+options.Region+".amazonaws.com", options)
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(strings.Contains(host, "dualstack"))
	return client, nil
}

// listExpress is List for a directory bucket of S3 Express. That does not sort, so a listing cannot start after a name, and
// a try that fails is begun again. It also takes only a prefix that ends in a slash.
func (s *s3Store) listExpress(ctx context.Context, prefix string, fn func(Info) error) error {
	opts := minio.ListObjectsOptions{Prefix: prefix[:strings.LastIndex(prefix, "/")+1], Recursive: true, MaxKeys: listPage}
	found, err := call(ctx, s.endpoints, s.long, sizeUnit, func(ctx context.Context, c *minio.Core) (found []Info, _ error) {
		listed := int64(0)
		for o := range c.ListObjectsIter(ctx, s.bucket, opts) {
			if o.Err != nil {
				return nil, o.Err
			}
			if strings.HasPrefix(o.Key, prefix) {
				found = append(found, infoOf(o))
			}
			listed++
			report(ctx, listed)
		}
		return found, ctx.Err()
	})
	err = describe("list", prefix, err)
	for i := 0; i < len(found) && err == nil; i++ {
		err = fn(found[i])
	}
	return err
}

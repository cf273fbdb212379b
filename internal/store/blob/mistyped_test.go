package blob

import (
	"os"
	"strings"
	"testing"
)

func TestAMistypedURLMakesNoDirectoryAndShowsNoSecret(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, start := range []string{"s3:/", "s3:", "s3//", "S3:/", " s3://", "s3;//", "s4:/", ""} {
		url := start + "KEY:hush/hush@host.invalid:1/bucket"
		if _, err := Open(t.Context(), url); err == nil || strings.Contains(err.Error(), "hush") {
			t.Errorf("%q gives %v", url, err)
		}
	}
	if made, _ := os.ReadDir("."); len(made) > 0 {
		t.Errorf("it has made %v", made)
	}
	for _, dir := range []string{"s3", "s3/store", "store@2", "run-12:00/store", "./s3:store", "/mnt/a:b@c", "file:///mnt/a:b@c"} {
		if err := CheckURL(dir); err != nil {
			t.Errorf("%q gives %v", dir, err)
		}
	}
}

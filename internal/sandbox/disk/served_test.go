package disk_test

import (
	"testing"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// servedTests names the test whose hosts start each empty disk with a large file, so that its image is served.
const servedTests = "TestAServedImageIsLikeAPlainOne"

func TestAServedImageIsLikeAPlainOne(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"FullDisk":        TestFullDisk,
		"FullHost":        TestFullHost,
		"FailedRequest":   TestAFailedRequestIsReportedOnceToItsOwnDisk,
		"EarlierWrites":   TestFillingTheDiskLosesNoEarlierWrite,
		"DroppedWrites":   TestWritesThatAFullDiskHasDroppedAreReported,
		"SpentReserve":    TestUsingUpTheReserveForExtentsIsReported,
		"ReusedLayer":     TestAReusedLayerLooksNew,
		"MappedStores":    TestStoresThroughAMapping,
		"FileSystemError": TestAFileSystemErrorIsDamage,
	} {
		t.Run(name, test)
	}
}

func (h *host) treeWithALargeFile() snapshot.Tree {
	b := h.attach(snapshot.Tree{})
	b.write("large", random(snapshot.LeastCloned))
	tree, _ := b.capture()
	h.Scratch.Retain(tree.Packs())
	if !h.attach(tree).IsServed() {
		h.t.Fatal("its image is not served")
	}
	return tree
}

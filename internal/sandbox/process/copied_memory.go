package process

// CopiedMemory returns about how much of the host's memory a restore fills with what it cannot page: shared memory, files in
// memory, and the queues of pipes and sockets. It is zero for an Image that cannot be restored.
func CopiedMemory(image *Image, occasion Occasion) (bytes uint64) {
	if len(image.State) == 0 {
		return 0
	}
	planned, err := planOf(image, occasion)
	if err != nil {
		return 0
	}
	onDisk := map[uint32]bool{}
	for _, one := range planned.containers {
		for _, ghost := range one.state.Files.GetGhosts() {
			onDisk[ghost.Blob] = len(ghost.Directory) > 0
		}
	}
	for i, blob := range image.Memory[:planned.state.FileBlobs] {
		if !onDisk[uint32(i+1)] {
			bytes += uint64(blob.DataBytes())
		}
	}
	return bytes + 2*uint64(len(image.State)) // the kernel needs more for a queue than its data
}

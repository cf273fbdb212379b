package stubs

// An Edition is a form of stubs. New ones are of the second, and a process that was saved at level 1 may hold both.
//
// In the first, a page is a header and then whole stubs. In the second it is a header, the routines that its stubs share
// (routines.go), and stubs that only call those. So a site costs some 40 bytes, however many calls it may make.
type Edition uint32

// These are stored in snapshots.
const (
	First Edition = iota
	Second
)

// ConstantDevice is the st_dev of the disk for code that had its stubs from the start: 10:254, which no block device has.
// Such code is shown the low half of each inode number. fuser needs a minor below 256, and text.go a major below 16.
const ConstantDevice = 0xafe

// FormerDevice, 0:524286, takes its place in the families that began with it.
const FormerDevice = 0x7ff000fe

func (p *Page) showsConstants() bool {
	return p.BirthDevice == ConstantDevice || p.BirthDevice == FormerDevice
}

const memoryPage = 4096

func (e Edition) magic() string {
	if e == First {
		return "fy stubs"
	}
	return "fy stub2"
}

func (e Edition) size() uint64 {
	if e == First {
		return memoryPage
	}
	return 2 * memoryPage
}

// descendants is how many a header has room for.
func (e Edition) descendants() int {
	if e == First {
		return 8
	}
	return MaxDescendants
}

func (e Edition) headerSize() int { return descendantsAt + e.descendants()*descendantSize + 8 }

// sharedCode follows the header.
func (e Edition) sharedCode() []byte {
	if e == First {
		return nil
	}
	return routines.code
}

func (p *Page) holds(address uint64) bool { return address-p.Address < Edition(p.Edition).size() }

package sim

import (
	"lifeboat/internal/harness/sim/check"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store/memstore"
)

// An image is a backup of a phone or a server.
type image struct {
	store     *memstore.Store
	past      check.Past
	fileCache *memstore.FileCache
	machine   machine
	device    device
}

// backUp copies a disk that is in use, so the copy is as after a power cut.
func (d *disk) backUp() *image {
	copied := d.Clone()
	copied.Crash(d.world.dice)
	return &image{store: copied, past: d.truth.Past()}
}

func (w *World) diskFrom(img *image, name string, enrolment event.PhoneID) *disk {
	d := w.newDisk(name, enrolment, img.store.Clone())
	d.truth.Inherit(img.past)
	d.crash()
	return d
}

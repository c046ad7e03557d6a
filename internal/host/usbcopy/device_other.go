//go:build !linux

package usbcopy

import "io/fs"

// deviceGone is never true here, since these systems take a disk's files away with it.
func deviceGone(fs.FileInfo) bool { return false }

//go:build unix

package durable

import "golang.org/x/sys/unix"

// Space is the bytes that are free to this user, and in all, where a folder is. Both are zero if that cannot be told.
func Space(dir string) (free, total uint64) {
	var fs unix.Statfs_t
	if unix.Statfs(dir, &fs) != nil {
		return 0, 0
	}
	return fs.Bavail * uint64(fs.Bsize), fs.Blocks * uint64(fs.Bsize)
}

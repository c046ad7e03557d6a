package durable

import "os"

// SyncDir does nothing on Windows, where a folder opened for reading cannot be flushed,
// and NTFS journals its names.
func SyncDir(string) error { return nil }

// lockFolder does nothing on Windows, where a file that is open cannot be deleted.
func lockFolder(string) (*os.File, error) { return nil, nil }

func unlockFolder(*os.File) {}

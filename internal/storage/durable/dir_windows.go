package durable

// SyncDir does nothing on Windows, where a folder opened for reading cannot be flushed,
// and NTFS journals its names.
func SyncDir(string) error { return nil }

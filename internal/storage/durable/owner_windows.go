package durable

// HandOver does nothing on Windows, where a new file takes its folder's permissions.
func HandOver(string) error { return nil }

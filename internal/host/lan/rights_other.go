//go:build !unix

package lan

// attached is empty where sockets cannot be passed to another process.
func attached(uintptr) []byte { return nil }

//go:build !linux

package diskstore

import "os"

// uncache does nothing here, so damage shows only once the system has dropped the file from its memory.
func uncache(*os.File) error { return nil }

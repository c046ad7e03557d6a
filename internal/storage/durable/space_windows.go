package durable

import "golang.org/x/sys/windows"

// Space is the bytes that are free to this user, and in all, where a folder is. Both are zero if that cannot be told.
func Space(dir string) (free, total uint64) {
	path, err := windows.UTF16PtrFromString(dir)
	if err != nil || windows.GetDiskFreeSpaceEx(path, &free, &total, nil) != nil {
		return 0, 0
	}
	return free, total
}

//go:build unix

package boot

import (
	"os/user"
	"strconv"
	"syscall"
)

const asAdministrator = "run it under sudo"

func programPath() string { return "/usr/local/lib/lifeboat/lifeboat" }

// ownerOf is the user whom the service runs as, so that it has no more rights than whoever made its folder.
func ownerOf(dir string) (string, error) {
	var info syscall.Stat_t
	if err := syscall.Stat(dir, &info); err != nil {
		return "", err
	}
	owner, err := user.LookupId(strconv.Itoa(int(info.Uid)))
	if err != nil {
		return "", err
	}
	return owner.Username, nil
}

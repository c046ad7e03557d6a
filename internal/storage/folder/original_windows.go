package folder

import (
	"fmt"
	"os"
	"syscall"
)

// birthOf is a file's number on its volume.
func birthOf(file *os.File) (string, error) {
	var info syscall.ByHandleFileInformation
	err := syscall.GetFileInformationByHandle(syscall.Handle(file.Fd()), &info)
	return fmt.Sprint(info.FileIndexHigh, info.FileIndexLow), err
}

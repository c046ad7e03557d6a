package durable_test

import (
	"testing"

	"lifeboat/internal/storage/durable"
)

func TestAFileSystemThatCannotSyncFoldersIsUsable(t *testing.T) {
	if err := durable.SyncDir("/proc"); err != nil {
		t.Error(err)
	}
	if durable.SyncDir(t.TempDir()+"/absent") == nil {
		t.Error("a folder that is not there was synced")
	}
}

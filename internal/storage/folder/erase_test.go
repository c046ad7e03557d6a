package folder

import (
	"os"
	"path/filepath"
	"testing"

	"lifeboat/internal/storage/store/diskstore"
	"lifeboat/internal/storage/store/storetest"
)

func phoneWithCharts(t *testing.T) string {
	dir := phoneWith(t, diskstore.Options{}, note)
	storetest.Must(t, os.Rename(phoneWith(t, diskstore.Options{}, note), ChartsOf(dir)))
	return dir
}

func TestErasingAPhoneLeavesNoCharts(t *testing.T) {
	dir := phoneWithCharts(t)
	storetest.Must(t, ErasePhone(dir))
	if left := must(os.ReadDir(dir)); len(left) > 0 {
		t.Errorf("erasing left %v", left)
	}
}

// Release 0.8.0 could erase the records alone.
func TestChartsDoNotOutliveTheirEnrolment(t *testing.T) {
	dir := phoneWithCharts(t)
	storetest.Must(t, must(OpenPhone(dir, diskstore.Options{})).Close())
	if !IsPhone(ChartsOf(dir)) {
		t.Fatal("a phone that has its records has lost its charts")
	}
	storetest.Must(t, os.RemoveAll(filepath.Join(dir, phoneDir)))
	storetest.Must(t, must(OpenPhone(dir, diskstore.Options{})).Close())
	if IsPhone(ChartsOf(dir)) {
		t.Error("a blank phone has charts")
	}
}

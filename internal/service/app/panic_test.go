package app

import (
	"errors"
	"testing"

	"lifeboat/internal/model/contain"
)

func TestACallThatPanicsFailsAndLeavesTheAppRunning(t *testing.T) {
	row := calls["scan"]
	row.answer = func(*App, []byte) ([]byte, error) { panic("a bug") }
	calls["broken"] = row
	defer delete(calls, "broken")
	if _, err := new(App).Call("broken", nil); !errors.Is(err, contain.ErrPanic) {
		t.Errorf("it gave %v", err)
	}
}

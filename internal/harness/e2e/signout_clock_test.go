package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"
)

func TestASignOutEndsASignInThoughTheClockLostTime(t *testing.T) {
	for _, lost := range []time.Duration{0, 30 * time.Minute} {
		t.Run(lost.String(), func(t *testing.T) {
			t.Parallel()
			s, first, second, _ := withSpare(t)
			signIn := first.signIn(s.kit)
			files, err := filepath.Glob(filepath.Join(first.dir, "tokens", "*.json"))
			check(t, err)
			made := time.Now().Add(lost) // as a clock that has lost that much sees it
			first = s.reboot(first, second)
			for _, file := range files {
				text, err := os.ReadFile(file)
				check(t, err)
				text = regexp.MustCompile(`"made":"[^"]*"`).ReplaceAll(text, []byte(`"made":"`+made.Format(time.RFC3339Nano)+`"`))
				check(t, os.WriteFile(file, text, 0o600))
			}
			run(t, "token", "--data", second.dir, "--revoke", "console")
			s.reboot(second, first)
			if got := first.answer(signIn); got != http.StatusUnauthorized {
				t.Errorf("the browser that was signed out gets %d", got)
			}
		})
	}
}

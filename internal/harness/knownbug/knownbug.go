// Package knownbug marks a test as expected to fail, for a bug that the README lists under its known issues.
//
// Such a test sets its case up like any other, so a fault in the set-up still fails it. Only its verdict goes through here.
package knownbug

import (
	"fmt"
	"os"
	"testing"
)

// Expect ends a test of the bug with the given id. kept says whether the product kept its promise, and the rest what it did instead.
// The test is skipped while the bug shows. Once it does not, the test fails, so that the mark and the README's line are taken away.
// With LIFEBOAT_KNOWN_BUGS=fail it is an ordinary test.
func Expect(t testing.TB, id string, kept bool, format string, args ...any) {
	t.Helper()
	if kept && !strict() {
		t.Fatalf("known bug %s no longer shows: make this an ordinary test, and take the bug out of the README", id)
	}
	if kept {
		return
	}
	shown := fmt.Sprintf("known bug %s: %s", id, fmt.Sprintf(format, args...))
	if strict() {
		t.Fatal(shown)
	}
	t.Skip("expected to fail, ", shown)
}

func strict() bool { return os.Getenv("LIFEBOAT_KNOWN_BUGS") == "fail" }

package rescue

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnImportSendsARecordThatWasStampedLateWhereItWasListed(t *testing.T) {
	// Each line's kind is its place in the old history.
	line := func(kind string, phone, boot, time, seq, former int, more string) string {
		at := fmt.Sprintf(`"position":"1.c66939bd:%d"`, seq)
		if former != 0 {
			at = fmt.Sprintf(`"position":"2.c66939bd:%d","formerly_at":"1.c66939bd:%d"`, seq, former)
		}
		return fmt.Sprintf(`{"type":"patient","key":"P-1","kind":%q,"body":{},"id":"%08d-%012d-1","time":%d,%s,"seen":{%s}}`+"\n", kind, phone, boot, time, at, more)
	}
	const heard = `"all":[["1.c66939bd:1","1.c66939bd:1"]]`
	for name, c := range map[string]struct{ export, want string }{
		"both were lost":           {line("c", 2, 1, 3, 3, 0, "") + line("a", 1, 1, 1, 1, 4, "") + line("b", 1, 2, 2, 2, 2, ""), "abc"},
		"the late one was lost":    {line("a", 1, 1, 1, 1, 4, "") + line("b", 1, 2, 2, 2, 0, "") + line("c", 2, 1, 3, 3, 0, ""), "abc"},
		"one between them was":     {line("a", 1, 1, 1, 4, 0, "") + line("b", 1, 2, 2, 2, 0, "") + line("c", 2, 1, 3, 1, 3, ""), "abc"},
		"two files, the new first": {line("b", 1, 2, 2, 1, 2, "") + line("a", 1, 1, 1, 2, 1, ""), "ab"},
		"and a clock set back":     {line("b", 1, 2, 1, 1, 2, heard) + line("a", 1, 1, 2, 2, 1, ""), "ab"},
	} {
		ordered, err := InFormerOrder(strings.NewReader(c.export))
		if err != nil {
			t.Fatal(err)
		}
		got := ""
		for l, err := range Lines(ordered) {
			if err != nil {
				t.Fatal(err)
			}
			got += l.Kind
		}
		if got != c.want {
			t.Errorf("%s: the order is %s", name, got)
		}
	}
}

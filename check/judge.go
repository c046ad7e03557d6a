package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"os"

	"lifeboat/check/judge"
	"lifeboat/check/record"
)

func judgeCommand(flags *flag.FlagSet) action {
	dir := flags.String("record", "record", "the `folder` with every client's record, at any depth")
	return func(context.Context) error { return pronounce(os.Stdout, *dir) }
}

// pronounce prints the verdict on the record in dir, and fails if a promise was broken.
func pronounce(w io.Writer, dir string) error {
	records, err := record.Read(dir)
	if err != nil {
		return err
	}
	verdict := judge.Judge(records)
	verdict.Print(w)
	if broken := verdict.Broken(); len(broken) > 0 {
		return fmt.Errorf("FAIL: %d claims were broken; the record is in %s", len(broken), dir)
	}
	fmt.Fprintln(w, "\nPASS: every promise held.")
	return nil
}

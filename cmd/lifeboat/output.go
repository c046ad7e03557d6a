package main

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/host/outlet"
)

// newLog gives the log of a command that runs until it is stopped.
func newLog(cmd *cobra.Command) *slog.Logger {
	return newOutlet(cmd.ErrOrStderr()).NewLog(func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, nil) })
}

// quietLog gives a log that drops all but errors until show is called, so that it does not bury a command's questions.
func quietLog(log *slog.Logger) (quiet *slog.Logger, show func()) {
	least := new(slog.LevelVar)
	least.Set(slog.LevelError)
	return slog.New(leveled{log.Handler(), least}), func() { least.Set(slog.LevelInfo) }
}

type leveled struct {
	slog.Handler
	least slog.Leveler
}

func (l leveled) Enabled(_ context.Context, level slog.Level) bool { return level >= l.least.Level() }

// newOutlet gives a writer that a paused terminal cannot hold up. What is unwritten gets a moment when the command ends.
func newOutlet(w io.Writer) *outlet.Outlet {
	out := outlet.New(w)
	cobra.OnFinalize(func() {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		out.Await(ctx, 0)
	})
	return out
}

// tell writes a line for the operator, apart from the command's result.
func tell(cmd *cobra.Command, format string, args ...any) {
	_ = printLine(cmd.ErrOrStderr(), format, args...) // there is nowhere else to say it
}

func printJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// confirm prints what was done, unless it failed.
func confirm(cmd *cobra.Command, err error, format string, args ...any) error {
	if err == nil {
		err = printLine(cmd.OutOrStdout(), format, args...)
	}
	return err
}

// A table lines up rows whose cells are split by tabs.
type table struct{ *tabwriter.Writer }

func newTable(w io.Writer) table { return table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)} }

func (t table) row(format string, args ...any) { _ = printLine(t, format, args...) } // Flush has the error

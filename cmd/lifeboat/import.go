package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/control"
	"lifeboat/internal/rescue"
)

func newImportCommand() *cobra.Command {
	var dir string
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "import --data DIR FILE",
		Short: "Carry an export's events into a new site",
		Long: "Carry the events of a `lifeboat phone export` or `lifeboat export` into a running site, with their ids and times.\n" +
			"It succeeds only when every event is safe on three phones. Running it again imports nothing twice.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			total, err := countEvents(file)
			if err != nil {
				return fmt.Errorf("nothing was imported: %s: %w", args[0], err)
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				events, err := c.Import(ctx, &importProgress{Reader: file, cmd: cmd, total: total, told: time.Now()}, wait)
				return confirm(cmd, err, "All %d events are in the history, and safe.", events)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().DurationVar(&wait, "wait", 30*time.Second, "give up if no more events become safe for this long")
	return cmd
}

// countEvents checks every line of an export, and rewinds it.
func countEvents(file io.ReadSeeker) (events int, err error) {
	for _, err := range rescue.Lines(file) {
		if err != nil {
			return 0, err
		}
		events++
	}
	if events == 0 {
		return 0, errors.New("it has no events")
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return 0, fmt.Errorf("it must be a file, since it is read twice: %w", err)
	}
	return events, nil
}

// importProgress says now and then how far the server has read.
type importProgress struct {
	io.Reader
	cmd          *cobra.Command
	lines, total int
	told         time.Time
}

func (p *importProgress) Read(b []byte) (int, error) {
	n, err := p.Reader.Read(b)
	if p.lines += bytes.Count(b[:n], []byte("\n")); time.Since(p.told) > 5*time.Second {
		p.told = time.Now()
		tell(p.cmd, "sent %d of %d events", min(p.lines, p.total), p.total)
	}
	return n, err
}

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

	"lifeboat/internal/service/control"
	"lifeboat/internal/service/rescue"
)

func newImportCommand() *cobra.Command {
	var dir string
	var wait time.Duration
	var samePatients bool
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
			survey, err := surveyFile(file)
			if err != nil {
				return fmt.Errorf("nothing was imported: %s: %w", args[0], err)
			}
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				survey.SamePatients = samePatients
				events, err := c.Import(ctx, survey, &importProgress{Reader: file, cmd: cmd, total: survey.Events, told: time.Now()}, wait)
				if err == nil && survey.ForReview > 0 {
					tell(cmd, "%d events of a revoked server are held for review, on this server alone; see `lifeboat review`", survey.ForReview)
				}
				return confirm(cmd, err, "All %d events are in the history, and safe.", events)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().DurationVar(&wait, "wait", 30*time.Second, "give up if no more events become safe for this long")
	cmd.Flags().BoolVar(&samePatients, "same-patients", false, "a wristband that both sites use is the same person's, as when staff began here before the import")
	return cmd
}

// surveyFile checks every line of an export, and rewinds it.
func surveyFile(file io.ReadSeeker) (rescue.Survey, error) {
	survey, err := rescue.SurveyOf(file)
	if err != nil {
		return survey, err
	}
	if survey.Events == 0 {
		return survey, errors.New("it has no events")
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return survey, fmt.Errorf("it must be a file, since it is read twice: %w", err)
	}
	return survey, nil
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
	p.lines += bytes.Count(b[:n], []byte("\n"))
	if time.Since(p.told) > 5*time.Second {
		p.told = time.Now()
		tell(p.cmd, "sent %d of %d events", min(p.lines, p.total), p.total)
	}
	return n, err
}

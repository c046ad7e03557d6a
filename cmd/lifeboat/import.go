package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
	"lifeboat/internal/service/patientlist"
	"lifeboat/internal/service/rescue"
	"lifeboat/internal/service/sheet"
)

type importOptions struct {
	dir          string
	wait         time.Duration
	samePatients bool
	asNew        bool
	partial      bool
	dryRun       bool
	dates        string
	answers      []string
}

func newImportCommand() *cobra.Command {
	var o importOptions
	cmd := &cobra.Command{
		Use:   "import --data DIR [--dry-run] FILE",
		Short: "Bring in a list of patients, or carry an export's events into a new site",
		Long: "Register the patients of a CSV file, after showing how it was understood. Or carry the events of a\n" +
			"`lifeboat phone export` or `lifeboat export` into a running site, with their ids and times.\n" +
			"It succeeds only when all of the file is safe on three phones. Running it again imports nothing twice.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			start := bufio.NewReader(file)
			if isExport(file.Name(), start) {
				return importEvents(cmd, file, o)
			}
			answers, err := sheet.ParseAnswers(o.answers)
			if err != nil {
				return err
			}
			request := patientlist.Request{Dates: patientlist.DateOrder(o.dates), Answers: answers, DryRun: o.dryRun, Patience: o.wait}
			return importPatients(cmd, o.dir, start, request)
		},
	}
	serverDataFlag(cmd, &o.dir)
	flags := cmd.Flags()
	flags.BoolVar(&o.dryRun, "dry-run", false, "show what is understood of the file, and write nothing")
	flags.StringVar(&o.dates, "dates", "", "day-first or month-first, for a list whose dates could be read either way")
	flags.StringArrayVar(&o.answers, "answer", nil, "answer a question about a list, or say what a column means, as `ID=CHOICE`, such as column-3=ward")
	flags.DurationVar(&o.wait, "wait", 30*time.Second, "give up if no more events become safe for this long")
	flags.BoolVar(&o.samePatients, "same-patients", false, "a wristband that both sites use is the same person's, and a label the same bag's, as when staff began here before the import")
	flags.BoolVar(&o.asNew, "as-new", false, "take this site's own records of lost pages, at new positions; the gap stays")
	flags.BoolVar(&o.partial, "partial", false, "take an export that was cut short; the site then says that it lacks the rest")
	return cmd
}

// isExport tells JSON Lines from a list, by the file's name or its first character.
func isExport(name string, file *bufio.Reader) bool {
	const blank = " \t\r\n\x00\ufeff\xfe\xff" // with the byte-order marks, and UTF-16's other half of each character
	start, _ := file.Peek(file.Size())        // whoever reads it next meets any error again
	return filepath.Ext(name) == ".jsonl" || bytes.HasPrefix(bytes.TrimLeft(start, blank), []byte("{"))
}

func importEvents(cmd *cobra.Command, file *os.File, o importOptions) error {
	survey, lines, err := surveyFile(file, o.partial)
	if err != nil {
		return fmt.Errorf("nothing was imported: %s: %w", file.Name(), err)
	}
	switch survey.End {
	case rescue.EndUnmarked:
		tell(cmd, "The end of this file could not be checked, since releases up to 0.8.0 marked none. If its export or its copying was "+
			"cut short, the site cannot tell: compare its %d events with the number at the site that made it.", survey.Events)
	case rescue.EndCut:
		tell(cmd, "This file is only part of an export. The site says that it lacks records until a whole export is imported.")
	}
	if o.dryRun {
		return confirm(cmd, nil, "Nothing was written. The file has %d events, and every line can be read.", survey.Events)
	}
	return change(cmd, o.dir, func(ctx context.Context, c *control.Client) error {
		if survey.Unopened > 0 {
			tell(cmd, "%d restricted notes come without their keys, so a new site cannot open them. To mend that, import a file from "+
				"`lifeboat export --reason` or `lifeboat notes unlock` as well.", survey.Unopened)
		}
		survey.SamePatients = o.samePatients
		survey.AsNew = o.asNew
		events, err := c.Import(ctx, survey, &importProgress{Reader: lines, cmd: cmd, total: survey.Events, told: time.Now()}, o.wait)
		if held := survey.Events - events; err == nil && held > 0 {
			tell(cmd, "%d events are held for review, unless they were decided before; three phones keep each until it is decided; see `lifeboat review`", held)
		}
		return confirm(cmd, err, "All %d events are in the history, and safe.", events)
	})
}

// surveyFile checks every line of an export, and gives them to be read again.
func surveyFile(file io.ReadSeeker, partial bool) (_ rescue.Survey, lines io.Reader, _ error) {
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return rescue.Survey{}, nil, fmt.Errorf("it must be a file, since it is read twice: %w", err)
	}
	survey, size, err := rescue.SurveyOfFile(file)
	survey.Partial = partial
	switch {
	case err != nil:
	case survey.Events == 0:
		err = errors.New("it has no events")
	case survey.End == rescue.EndCut && !partial:
		err = rescue.ErrCut
		if end, _ := file.Seek(0, io.SeekEnd); end > size {
			err = fmt.Errorf("line %d is unfinished, so %w", survey.Events+1, err)
		}
	default:
		_, err = file.Seek(0, io.SeekStart)
	}
	return survey, io.LimitReader(file, size), err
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

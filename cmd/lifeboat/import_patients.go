package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
	"lifeboat/internal/service/patientlist"
)

// importPatients prints how a list is understood, and only then writes it.
func importPatients(cmd *cobra.Command, dir string, file io.Reader, request patientlist.Request) (err error) {
	request.Text, err = io.ReadAll(io.LimitReader(file, patientlist.MostBytes+1))
	if err != nil {
		return err
	}
	reachServer := change
	if request.DryRun {
		reachServer = read
		request.Patience = 0
	}
	return reachServer(cmd, dir, func(ctx context.Context, c *control.Client) error {
		preview := request
		preview.DryRun = true
		result, err := c.ImportPatients(ctx, preview)
		if err != nil {
			return fmt.Errorf("nothing was imported: %w", err)
		}
		if err := printList(cmd.OutOrStdout(), result.List); err != nil {
			return err
		}
		done := fmt.Sprintf("Nothing was written. Would import: %d.", result.Count(patientlist.New))
		if !request.DryRun {
			result, err = c.ImportPatients(ctx, request)
			if err != nil {
				return fmt.Errorf("%w; running this again imports nothing twice", err)
			}
			done = fmt.Sprintf("Imported: %d.", result.Count(patientlist.Imported))
		}
		err = confirm(cmd, nil, "%s Here already: %d. Refused: %d.", done, result.Count(patientlist.Known), result.Count(patientlist.Refused))
		return cmp.Or(err, unfinished(result))
	})
}

func printList(w io.Writer, list patientlist.List) error {
	t := newTable(w)
	t.row("Column\tHeading (line %d)\tRead as", list.HeadingLine)
	for i, column := range list.Columns {
		t.row("%d\t%s\t%s", i+1, column.Heading, cmp.Or(column.Meaning, "(not known)"))
	}
	t.row("\nLine\tWristband\tState\tUnderstood")
	for _, p := range list.Patients {
		var fields []string
		for _, meaning := range slices.Sorted(maps.Keys(p.Fields)) {
			fields = append(fields, fmt.Sprintf("%s %q", meaning, p.Fields[meaning]))
		}
		t.row("%d\t%s\t%s\t%s", p.Line, p.Wristband, p.State, cmp.Or(p.Problem, strings.Join(fields, ", ")))
	}
	t.row("")
	for _, note := range list.Notes {
		t.row("%s", note)
	}
	if slices.ContainsFunc(list.Columns, func(c patientlist.Column) bool { return c.Meaning == "" && c.Heading != "" }) {
		t.row("To say what column N means, add --answer column-N=CHOICE. The choices are %s.", strings.Join(patientlist.ColumnChoices, ", "))
	}
	for _, q := range list.Questions {
		if q.Answer != "" {
			t.row("%s Answered: %s.", q.Text, q.Answer)
		}
	}
	return t.Flush()
}

// unfinished says what is left for the operator to do, if anything.
func unfinished(result patientlist.Result) error {
	const mostNamed = 10
	var todo []string
	for _, p := range result.Patients {
		if p.State == patientlist.Refused && len(todo) < mostNamed {
			todo = append(todo, fmt.Sprintf("line %d: %s", p.Line, escaped(p.Problem)))
		}
	}
	for _, q := range result.Questions {
		if q.Answer == "" {
			todo = append(todo, fmt.Sprintf("%s\n    Add --answer %s=CHOICE, with one of: %s", escaped(q.Text), escaped(q.ID), joined(q.Choices, ", ")))
		}
	}
	if result.AmbiguousDates {
		todo = append(todo, "add --dates day-first or --dates month-first to say how the dates are written")
	}
	if result.Unsafe > 0 {
		todo = append(todo, fmt.Sprintf("%d records are on the server, and not yet safe: fewer than three phones are awake and have room; "+
			"keep the file, and wake or enrol more", result.Unsafe))
	}
	if len(todo) == 0 {
		return nil
	}
	return fmt.Errorf("the list is not all in. Mend this and run it again, which imports nothing twice:\n  %s", strings.Join(todo, "\n  "))
}

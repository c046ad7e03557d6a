package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/control"
	"lifeboat/internal/service/export"
	"lifeboat/internal/service/sheet"
)

var reportFormats = map[string]func(io.Writer, cases.Report) error{
	"text": printDailyReport,
	"json": func(w io.Writer, report cases.Report) error { return printJSON(w, report) },
	"csv": func(w io.Writer, report cases.Report) error {
		return export.WriteDailyReport(w, report.Site, report.Report, control.DescribeReport(report))
	},
}

func newReportCommand() *cobra.Command {
	var dir, format, mappingFile string
	var options control.ReportOptions
	cmd := &cobra.Command{
		Use:   "report --data DIR --day YYYY-MM-DD",
		Short: "Print the daily report",
		Long:  "Print one of the site's days as counts by age band, and list the records that could not be counted.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			write, known := reportFormats[format]
			switch {
			case format == "dhis2":
				mapping, err := readDHIS2Mapping(mappingFile)
				if err != nil {
					return err
				}
				write = func(w io.Writer, report cases.Report) error { return printDataValueSet(cmd, w, report, mapping) }
			case !known:
				return fmt.Errorf("%q is not a format of the report; use text, csv, json or dhis2", format)
			case mappingFile != "":
				return errors.New("--mapping is for --format dhis2")
			}
			return read(cmd, dir, func(ctx context.Context, c *control.Client) error {
				report, err := c.Report(ctx, options, func(p cases.Progress) { tell(cmd, "read %d of %d charts", p.Read, p.Of) })
				if err != nil {
					return err
				}
				return write(cmd.OutOrStdout(), report)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	stoppedKitFlag(cmd)
	cmd.Flags().StringVar(&options.Day, "day", "", "the day, in the site's time zone (default: today)")
	cmd.Flags().StringVar(&format, "format", "text", "text; csv or dhis2, which name no patient; or json, with the patients of each count")
	cmd.Flags().StringVar(&mappingFile, "mapping", "", "a `FILE` of your DHIS2 server's ids (default: go by codes)")
	cmd.Flags().BoolVar(&options.Partial, "partial", false, "count what there is, even while rebuilding or with gaps")
	return cmd
}

// readDHIS2Mapping gives nil if no file is named.
func readDHIS2Mapping(name string) (export.DHIS2Mapping, error) {
	if name == "" {
		return nil, nil
	}
	file, err := startOfFile(name, control.LongestTableFile+1)
	if err != nil {
		return nil, err
	}
	if len(file) > control.LongestTableFile {
		return nil, fmt.Errorf("a mapping may have at most %d bytes", control.LongestTableFile)
	}
	text, err := sheet.Lines(file)
	if err != nil {
		return nil, err
	}
	return export.ParseDHIS2Mapping(text)
}

func printDataValueSet(cmd *cobra.Command, w io.Writer, report cases.Report, mapping export.DHIS2Mapping) error {
	set, left, err := export.AsDataValueSet(report.Site, report.Report, control.DescribeReport(report), mapping)
	if err != nil {
		return err
	}
	for _, row := range left {
		tell(cmd, "not in the file: %s (%d)", strings.TrimSpace(row.Code+" "+row.Label), row.Total)
	}
	return printJSON(w, set)
}

func printDailyReport(w io.Writer, report cases.Report) error {
	t := newTable(w)
	t.row("Daily report of %s for %s (%s)", report.Site, report.Day, report.Zone)
	t.row("Standing: %s\n", control.DescribeReport(report))
	t.row("\t\t%s\tTotal", joined(report.AgeBands, "\t"))
	group := ""
	for _, row := range slices.Concat(report.Rows, report.Uncounted) {
		if row.Group != group {
			group = row.Group
			t.row("\t%s%s", strings.ToUpper(group), verbatim(strings.Repeat("\t", len(row.Counts)+1)))
		}
		counts := ""
		for _, n := range row.Counts {
			counts += fmt.Sprint(n, "\t")
		}
		t.row("%s\t%s\t%s%d", row.Code, row.Label, verbatim(counts), row.Total)
	}
	for _, row := range report.Uncounted {
		t.row("\n%s:", row.Label)
		for _, p := range row.Patients {
			t.row("  %s\t%q\t%q\t%s", time.UnixMilli(p.At).In(report.Made.Location()).Format("15:04"), p.Key, p.Name, p.Record)
		}
	}
	return t.Flush()
}

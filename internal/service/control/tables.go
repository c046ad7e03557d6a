package control

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"lifeboat/internal/clinic/daily"
	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/labs"
	"lifeboat/internal/clinic/ordersets"
	"lifeboat/internal/clinic/surge"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/english"
	"lifeboat/internal/service/sheet"
)

// LongestTableFile is the most bytes that the longest table takes, in UTF-16 and with a spreadsheet's additions.
const LongestTableFile = 8 * roster.MaxSetting

// ReadTable gives the text to store for one of the site's tables, as a person has saved or pasted it, or says what is wrong.
func ReadTable(setting string, file []byte) (table string, err error) {
	if len(file) > LongestTableFile {
		return "", fmt.Errorf("the table is too long, and may have at most %d bytes", roster.MaxSetting)
	}
	if table, err = sheet.Lines(file); err != nil {
		return "", err
	}
	if len(table) > roster.MaxSetting {
		return "", fmt.Errorf("the table has %d bytes, and may have at most %d", len(table), roster.MaxSetting)
	}
	switch setting {
	case roster.SettingDrugs:
		table = words.PlainDigits(table) // or an amount could pass for a name
		err = drugs.CheckSiteTable(table)
	case roster.SettingDrugClasses:
		err = checkDrugClasses(table)
	case roster.SettingScores:
		_, err = earlywarning.ParseTable(table)
	case roster.SettingBeds:
		_, err = surge.ParseBeds(table)
	case roster.SettingTests:
		_, err = labs.ParseTable(table)
	case roster.SettingOrderSets:
		err = checkOrderSets(table)
	case roster.SettingReportItems:
		_, err = daily.ParseItems(table)
	}
	return table, english.Error(err)
}

// checkOrderSets also refuses a set that has one drug under two names, since a form checks no line against another.
func checkOrderSets(table string) error {
	lines, err := ordersets.ParseTable(table)
	known, errKnown := drugs.ParseTable("", "")
	if err = errors.Join(err, errKnown); err != nil {
		return err
	}
	for i, line := range lines {
		for _, earlier := range lines[:i] {
			if earlier.Set == line.Set && known.SameDrug(earlier.Drug, line.Drug) {
				return fmt.Errorf("the set %.40q has both %.40q and %.40q, which are one drug", line.Set, earlier.Drug, line.Drug)
			}
		}
	}
	return nil
}

// otherDivider would make one name of two drugs, which no allergy would match.
var otherDivider = regexp.MustCompile(`[|:]|[^\s,;] *\t\s*[^\s,;]`)

func checkDrugClasses(table string) error {
	for number, line := range words.TableLines(table) {
		if _, members, _ := strings.Cut(line, ":"); otherDivider.MatchString(members) {
			return fmt.Errorf("line %d: give each class a line, with commas between its drugs", number)
		}
	}
	parsed, err := drugs.ParseTable("", table)
	if err == nil && (table == "" || !parsed.HasClasses()) {
		return errors.New("the table has no classes")
	}
	return err
}

// SetTable replaces one of the site's tables with a file's.
func (c *Client) SetTable(ctx context.Context, setting string, file []byte) error {
	table, err := ReadTable(setting, file)
	if err == nil {
		_, err = setCommand.call(ctx, c, roster.Setting{Name: setting, Value: table})
	}
	return err
}

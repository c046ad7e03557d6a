package control

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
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
		err = checkBeds(table)
	case roster.SettingTests:
		_, err = labs.ParseTable(table)
	case roster.SettingOrderSets:
		err = checkOrderSets(table)
	case roster.SettingReportItems:
		_, err = daily.ParseItems(table)
	}
	return table, english.Error(err)
}

// checkBeds also refuses the classes of drug, which have the same form.
func checkBeds(table string) error {
	wards, err := surge.ParseBeds(table)
	for _, ward := range wards {
		if i := slices.IndexFunc(ward.Beds, drugs.IsListed); i >= 0 && err == nil {
			return fmt.Errorf("this reads as a table of drugs, and not of beds: it has %.40q", ward.Beds[i])
		}
	}
	return err
}

// CheckMaximumsKept says how many maximum doses a site would lose by its next table of drugs, if any.
func CheckMaximumsKept(present, next string) error {
	if dropped := drugs.MaximumsDropped(present, next); dropped > 0 {
		return fmt.Errorf("this table drops %d of the site's maximum doses, so forms would no longer check them", dropped)
	}
	return nil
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

// drugLike matches a word that is longer than a bed's name has.
var drugLike = regexp.MustCompile(`[\pL\pM]{4}|\p{Han}`)

func checkDrugClasses(table string) error {
	hasDrugs := false
	for number, line := range words.TableLines(table) {
		_, members, _ := strings.Cut(line, ":")
		if otherDivider.MatchString(members) {
			return fmt.Errorf("line %d: give each class a line, with commas between its drugs", number)
		}
		hasDrugs = hasDrugs || drugLike.MatchString(members)
	}
	parsed, err := drugs.ParseTable("", table)
	if err == nil && (table == "" || !parsed.HasClasses()) {
		return errors.New("the table has no classes")
	}
	if err == nil && !hasDrugs {
		return errors.New("this reads as a list of beds or numbers, and not as classes of drug")
	}
	return err
}

// SetTable replaces one of the site's tables with a file's. It drops maximum doses only if it is told that it may.
func (c *Client) SetTable(ctx context.Context, setting string, file []byte, dropMaximums bool) error {
	table, err := ReadTable(setting, file)
	if err == nil && setting == roster.SettingDrugs && !dropMaximums {
		var present string
		if present, err = c.Setting(ctx, setting); err != nil {
			return err
		}
		if err := CheckMaximumsKept(present, table); err != nil {
			return fmt.Errorf("%w; if that is meant, add --drop-maximums", err)
		}
	}
	if err == nil {
		_, err = setCommand.call(ctx, c, roster.Setting{Name: setting, Value: table})
	}
	return err
}

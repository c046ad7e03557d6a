package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/earlywarning"
	"lifeboat/internal/clinic/surge"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/service/english"
	"lifeboat/internal/service/zones"
)

const (
	settingCommand command[string, string]           = "/setting"
	setCommand     command[roster.Setting, struct{}] = "/set"
)

// Setting gives the value of one of the site's settings, or nothing if it has none.
func (c *Client) Setting(ctx context.Context, name string) (string, error) {
	return settingCommand.call(ctx, c, name)
}

func (h handlers) setting(ctx context.Context, name string) (string, error) {
	return query(ctx, h.backend, func(s *server.Server) string { return s.Roster().Setting(name) })
}

// CheckZone refuses a name that is not one of the IANA database's.
func CheckZone(name string) error {
	if name == "" || zones.Name(name) != name {
		return fmt.Errorf("%.80q is not a time zone; use a name such as Africa/Nairobi, or UTC", name)
	}
	return nil
}

// SetZone gives the site a time zone.
func (c *Client) SetZone(ctx context.Context, name string) error {
	if err := CheckZone(name); err != nil {
		return err
	}
	_, err := setCommand.call(ctx, c, roster.Setting{Name: roster.SettingZone, Value: name})
	return err
}

// CheckDrugs says what is wrong with a site's own table of drugs, if anything.
func CheckDrugs(table string) error {
	_, err := drugs.ParseTable(table, "")
	return cmp.Or(checkTableText(table), english.Error(err))
}

// CheckDrugClasses says what is wrong with a table of classes of drug, if anything.
func CheckDrugClasses(table string) error {
	parsed, err := drugs.ParseTable("", table)
	if err == nil && (table == "" || !parsed.HasClasses()) {
		err = errors.New("the table has no classes")
	}
	return cmp.Or(checkTableText(table), english.Error(err))
}

func checkTableText(table string) error {
	switch {
	case !utf8.ValidString(table):
		return errors.New("the table is not UTF-8 text; save it as UTF-8")
	case len(table) > roster.MaxSetting:
		return fmt.Errorf("the table has %d bytes, and may have at most %d", len(table), roster.MaxSetting)
	}
	return nil
}

// SetDrugs replaces the site's own drugs, with their other names and maximum doses.
func (c *Client) SetDrugs(ctx context.Context, table string) error {
	if err := CheckDrugs(table); err != nil {
		return err
	}
	_, err := setCommand.call(ctx, c, roster.Setting{Name: roster.SettingDrugs, Value: table})
	return err
}

// SetDrugClasses replaces the table by which allergies are matched to drugs.
func (c *Client) SetDrugClasses(ctx context.Context, table string) error {
	if err := CheckDrugClasses(table); err != nil {
		return err
	}
	_, err := setCommand.call(ctx, c, roster.Setting{Name: roster.SettingDrugClasses, Value: table})
	return err
}

// CheckScores says what is wrong with a table of early warning scores, if anything.
func CheckScores(table string) error {
	_, err := earlywarning.ParseTable(table)
	return cmp.Or(checkTableText(table), err)
}

// SetScores replaces the early warning scores that flag patients on the boards.
func (c *Client) SetScores(ctx context.Context, table string) error {
	if err := CheckScores(table); err != nil {
		return err
	}
	_, err := setCommand.call(ctx, c, roster.Setting{Name: roster.SettingScores, Value: table})
	return err
}

// CheckBeds says what is wrong with a table of beds, if anything.
func CheckBeds(table string) error {
	_, err := surge.ParseBeds(table)
	return cmp.Or(checkTableText(table), err)
}

// SetBeds replaces the list of each ward's beds.
func (c *Client) SetBeds(ctx context.Context, table string) error {
	if err := CheckBeds(table); err != nil {
		return err
	}
	_, err := setCommand.call(ctx, c, roster.Setting{Name: roster.SettingBeds, Value: table})
	return err
}

// SetAbsentAfter sets how long a phone may be silent and still count. Less than an hour would have every tea break
// set off repairs, and after a month a phone is surely gone.
func (c *Client) SetAbsentAfter(ctx context.Context, text string) error {
	if after, err := time.ParseDuration(text); err != nil || after < time.Hour || after > 720*time.Hour {
		return fmt.Errorf("%q must be a time from 1h to 720h, such as 36h", text)
	}
	_, err := setCommand.call(ctx, c, roster.Setting{Name: roster.SettingAbsentAfter, Value: text})
	return err
}

func (h handlers) set(ctx context.Context, setting roster.Setting) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return s.Set(setting.Name, setting.Value) })
}

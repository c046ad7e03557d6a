package control

import (
	"context"
	"fmt"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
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

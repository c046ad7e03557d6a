package app

import (
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/trust"
)

// isKitCode lets a screen report a typing mistake before it asks for the PIN.
func isKitCode(typed string) bool {
	_, err := trust.ParseKitCode(typed)
	return err == nil
}

// agreeToKit records that the phone's user has typed a new kit's code.
func (a *App) agreeToKit(typed string) (struct{}, error) {
	code, err := trust.ParseKitCode(typed)
	if err == nil {
		a.host.Do(func(p *phone.Phone, _ clock.Now) { err = p.AgreeToKit(code) })
	}
	return struct{}{}, err
}

package exposure

import (
	"slices"
	"testing"

	"lifeboat/internal/core/server/safety/shareplan"
)

func TestTheAdviceGivesThirtyDaysOfRoomAndNoPhoneFewerWould(t *testing.T) {
	const history, bytesPerDay, usual = 2_300e6, 8e6, 54e6
	forecastFor := func(rooms []int64) *Forecast {
		return forecast(Room{History: history, Capacity: shareplan.Capacity(shareplan.Rooms{Sharing: rooms})}, shareplan.Rooms{Sharing: rooms}, bytesPerDay)
	}
	daysWith := func(phones int, room int64) int { return forecastFor(slices.Repeat([]int64{room}, phones)).DaysLeft }
	advice := forecastFor(slices.Repeat([]int64{usual}, 180))
	if advice.DaysLeft != 16 {
		t.Errorf("130 MB at 8 a day: got %+v", advice)
	}
	if enough, fewer := daysWith(180+advice.AddPhones, usual), daysWith(179+advice.AddPhones, usual); enough < 30 || fewer >= 30 {
		t.Errorf("%+v gives %d days, and one phone fewer gives %d", advice, enough, fewer)
	}
	if days := daysWith(180, usual*int64(100+advice.AddPercent)/100); days < 30 || days > 34 {
		t.Errorf("the budgets of %+v give %d days", advice, days)
	}
	if roomy := forecastFor(slices.Repeat([]int64{usual}, 300)); roomy.Advice != "" {
		t.Errorf("a site with room to spare is told %q", roomy.Advice)
	}
}

package rescue

import (
	"fmt"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
)

func TestABodyThatAnEarlierReleaseStoredIsTakenHoweverDeep(t *testing.T) {
	body := strings.Repeat(`{"a":`, 3*event.MaxDepth) + "1" + strings.Repeat("}", 3*event.MaxDepth)
	export := fmt.Sprintf(`{"type":"patient","key":"P","kind":"note","body":%s,"id":"00000001-00000000000e-1","position":"1.00000000:1"}`, body)
	if survey, err := SurveyOf(strings.NewReader(export)); err != nil || survey.Events != 1 {
		t.Errorf("%d events, %v", survey.Events, err)
	}
}

package export_test

import "testing"

func TestAProblemOrADeviceIsExportedAsItNowStands(t *testing.T) {
	s := story()
	inFHIR(t, s, "Condition", "[code.text,bodySite.0.text,clinicalStatus.coding.0.code,abatementDateTime,verificationStatus.coding.0.code]",
		`[["Haemothorax","chest, left","active"],["Shock","resolved","2026-03-01T02:32:00Z"],["Burn","entered-in-error"]]`)
	inFHIR(t, s, "DeviceUseStatement", "[device.display,bodySite.text,status,timingPeriod.end]",
		`[["chest drain, 32 Fr","left","active"],["IV cannula","completed","2026-03-01T02:37:00Z"]]`)
}

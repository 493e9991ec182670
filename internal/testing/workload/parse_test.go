package workload

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	workloadDirectory = "../../../workloads"
	minimalWorkload   = `{"name": "test", "duration_s": 10, "servers": 3, "handsets": 20,
		"groups": {"count": 4}, "talk": {"requests_per_s": 2}}`
)

func extendWorkload(keys string) string {
	return strings.TrimSuffix(minimalWorkload, "}") + "," + keys + "}"
}

func TestBundledWorkloadsAreValid(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(workloadDirectory, "*.json"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path)
		require.NoError(t, err)
	}
}

func TestParseAppliesFaultDefaults(t *testing.T) {
	workload, err := Parse([]byte(extendWorkload(`"faults": [{"at_s": 1, "action": "add"}, {"at_s": 2, "action": "roam"}]`)))
	require.NoError(t, err)
	require.Equal(t, []Fault{
		{At: 1, Action: ActionAdd, Target: TargetRandom, Count: 1},
		{At: 2, Action: ActionRoam, Target: TargetHandset, Count: 1},
	}, workload.Faults)
}

func TestParseNamesTheInvalidKey(t *testing.T) {
	for expectedError, content := range map[string]string{
		`missing key "name"`:               `null`,
		`missing key "talk"`:               `{"name": "a", "duration_s": 1, "servers": 1, "handsets": 2, "groups": {"count": 1}}`,
		`missing key "faults[0].at_s"`:     extendWorkload(`"faults": [{"action": "kill"}]`),
		`unknown key "Seed"`:               extendWorkload(`"Seed": 1`),
		`unknown key "network.delay_ms"`:   extendWorkload(`"network": {"delay_ms": 1}`),
		`unknown key "incidents[0].size"`:  extendWorkload(`"incidents": [{"at_s": 1, "size": 2}]`),
		`faults[0].action is "explode"`:    extendWorkload(`"faults": [{"at_s": 1, "action": "explode"}]`),
		`faults[0].target is "talker"`:     extendWorkload(`"faults": [{"at_s": 1, "action": "wipe", "target": "talker"}]`),
		`faults[0].at_s is 11`:             extendWorkload(`"faults": [{"at_s": 11, "action": "kill"}]`),
		`incidents[0].members is 21`:       extendWorkload(`"incidents": [{"at_s": 1, "members": 21}]`),
		`relay_fraction is 1.5`:            extendWorkload(`"relay_fraction": 1.5`),
		`total number of servers is 5003`:  extendWorkload(`"faults": [{"at_s": 1, "action": "add", "count": 5000}]`),
		`field Workload.sites of type int`: extendWorkload(`"sites": "three"`),
		`after top-level value`:            minimalWorkload + "{}",
	} {
		_, err := Parse([]byte(content))
		require.ErrorContains(t, err, expectedError)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimalWorkload))
	f.Add([]byte(extendWorkload(`"relay_fraction": 0.5, "relay_churn": {"percent_per_min": 500},
		"incidents": [{"at_s": 1, "members": 5, "requests_per_s": 1}], "faults": [{"at_s": 1, "action": "add"}]`)))
	f.Fuzz(func(_ *testing.T, content []byte) {
		workload, err := Parse(content)
		if err == nil && workload.Handsets < 100 && workload.Groups.Count < 100 && workload.Duration < 100 {
			NewPlan(workload).FindBusiestGroup(0)
		}
	})
}

package roster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringtalk/internal/cluster/directory"
)

func TestCheckNamesTheRowThatExceedsTheGroupSize(t *testing.T) {
	var rows []Row
	for index := range directory.MaxGroupSize + 1 {
		rows = append(rows, Row{Line: index + 2, Name: fmt.Sprint("truck-", index), Groups: []string{"north"}})
	}
	current := newSnapshot(nil, nil)
	plan, err := BuildPlan(rows, current, "", nil)
	require.NoError(t, err)
	require.ErrorContains(t, plan.Check(rows, current, "operator"), `line 100002: group "north" would have more`)
	plan.Groups[0].Members = plan.Groups[0].Members[1:]
	require.NoError(t, plan.Check(rows, current, "operator"))
}

package backup

import (
	"context"
	"encoding/json"

	"ringtalk/internal/network/httpapi"
	"ringtalk/internal/server/admin"
)

// alarmsName is the entry with the unresolved alarms, as a JSON array.
const alarmsName = "alarms.json"

func (m *Manifest) addAlarms(ctx context.Context, client *admin.Client, file *fileWriter) error {
	alarms, err := client.ListUnresolvedAlarms(ctx)
	if httpapi.IsPartialView(err) {
		m.addPartialView("no server can confirm that there is no open alarm")
		return nil
	}
	if err != nil && ctx.Err() == nil {
		m.addPartialView("the alarms are missing: " + err.Error())
		return nil
	}
	if m.AlarmCount = len(alarms); err != nil || m.AlarmCount == 0 {
		return err
	}
	content, err := json.Marshal(alarms)
	if err != nil {
		return err
	}
	return file.addEntry(alarmsName, content)
}

// readAlarms returns nil if the backup has none.
func (b *Backup) readAlarms() (json.RawMessage, error) {
	if b.AlarmCount == 0 {
		return nil, nil
	}
	return b.readEntry(alarmsName)
}

func (b *Backup) restoreAlarms(ctx context.Context, client *admin.Client) error {
	alarms, err := b.readAlarms()
	if alarms == nil {
		return err
	}
	return client.ImportAlarms(ctx, alarms)
}

package directory

import "ringtalk/internal/cluster/audit"

// AuditEntry is one event of the audit log.
type AuditEntry = audit.Entry

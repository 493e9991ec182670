# Incidents: permissions, names and reach

## Permissions

An incident gave every member full permissions. Taking the most that any selected group permits fixes the selection by
group, but a tag or a name would lift the same restriction, so those take the most that any of the handset's
standing groups permits. A dispatcher is exempt, since it can change its own memberships.

## Ranges without a majority

A group lives in the range of its name, and handsets find it by that name.

| Option | Why not, or why |
|---|---|
| An ID apart from the name | Released handsets compute the ID from the name |
| **A substitute name, `NAME~2` to `NAME~16`** | Works with every handset. The names are read before anything is written, because a write to a range without a majority may commit later and leave two incidents |

A source group in such a range could be read from a surviving replica, but that replica may lack a removal. The
handsets' own records are read instead: they are linearizable, and a handset whose record is unavailable could not be told of the
incident anyway. They lack the maximum priority, so those members get the lowest until the selection is added again.

## The same name twice

Opening again was the documented way to add handsets, and also how two dispatchers' incidents merged unnoticed.
Refusing always would break scripts. The opener may still repeat it, and is told so; anybody else, and the console's
"New incident", gets a conflict.

## Reached

"Reached" meant that the handset had acknowledged its profile, which a SIP gateway does without joining. Having the
handset report its subscriptions would leave released handsets wrong, so the servers report their subscribers. A SIP
call is not moved into the incident: a radio gateway's channel must not change without its owner.

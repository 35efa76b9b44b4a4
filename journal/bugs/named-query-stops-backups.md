# One writer's named query stopped all backups, or the standby

Status: fixed

- **Found by** a tester of access.
- **How it showed.** A bound of 1,001 digits ended `backup` and `api list`. A text with two byte order marks ended `restore --follow` and `promote`.
- **Cause.** Backups read the OpenAPI document, and gave queries back through the request for users, which strips a mark and applies the limits again. One refusal ended everything.
- **Fix.** `/settings` gives the stored texts without parsing any, and `/claim/query` stores one as it is. A refused query, source or schema is named and left out. The command reads numbers of any length that a query can hold.
- **Test.** `TravellingSettingsTest.noNamedQueryStopsABackupOrItsReaders`.

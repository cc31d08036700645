//! Notices that production has replaced a function, a view, a policy or an enum, which the stream does not show.

use parking_lot::Mutex;
use shadowtee_database::SqlContext;
use tokio_postgres::{Client, Statement};

use crate::build::{STAMP_QUERY, SchemaObjects};
use crate::error::{Result, SchemaConflict, SnapshotError};

const ACTION: &str = "read production's definitions";

pub(super) struct DefinitionChecker {
    statement: Statement,
    oids: Vec<u32>,
    content_stamp: Option<String>,
    /// That of the transactions which had written the objects before `content_stamp` was last confirmed.
    writer_stamp: Mutex<String>,
}

impl DefinitionChecker {
    pub(super) async fn create(client: &Client, objects: Option<&SchemaObjects>) -> Result<Self> {
        Ok(Self {
            statement: client.prepare(STAMP_QUERY).await.describe_sql(ACTION)?,
            oids: objects.map(SchemaObjects::list_stamped_oids).unwrap_or_default(),
            content_stamp: objects.and_then(|objects| objects.definition_stamp.clone()),
            writer_stamp: Mutex::default(),
        })
    }

    pub(super) fn count_objects(&self) -> usize {
        self.oids.len()
    }

    /// Fails if an object has other content than in the last dump. A service can replace one with itself at each start.
    pub(super) async fn check_stamp(&self, client: &Client) -> Result<()> {
        let Some(content_stamp) = self.content_stamp.as_ref().filter(|_| !self.oids.is_empty())
        else {
            return Ok(());
        };
        let read_stamp = async |is_of_content: bool| {
            let row = client.query_one(&self.statement, &[&self.oids, &is_of_content]).await;
            Result::<String>::Ok(row.describe_sql(ACTION)?.get(0))
        };
        let writer_stamp = read_stamp(false).await?;
        let is_rewritten = *self.writer_stamp.lock() != writer_stamp;
        if is_rewritten && read_stamp(true).await? != *content_stamp {
            return Err(SnapshotError::SchemaChanged(SchemaConflict::Definition));
        }
        *self.writer_stamp.lock() = writer_stamp;
        Ok(())
    }
}

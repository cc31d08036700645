//! Writes JSON Lines to standard output in order, while several threads format them.

use std::collections::VecDeque;
use std::io::Write;

use shadowtee_capture::Record;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// Further threads would wait for the one that reads the log.
const MAX_PENDING_COUNT: usize = 4;
/// The decoded size of the records of one batch, unless one record is larger.
const MAX_BATCH_BYTES: usize = 1 << 20;

/// The lines of one batch.
pub struct LineBuffer(Vec<u8>);

impl LineBuffer {
    pub fn push_line(&mut self, value: &impl serde::Serialize) -> anyhow::Result<()> {
        serde_json::to_writer(&mut self.0, value)?;
        self.0.push(b'\n');
        Ok(())
    }
}

#[derive(Default)]
pub struct LineWriter {
    pending_batches: VecDeque<JoinHandle<anyhow::Result<()>>>,
    /// Signals that the newest batch is written, and is closed if it has failed.
    previous_write: Option<oneshot::Receiver<()>>,
}

impl LineWriter {
    /// Runs `format` on another thread, and writes its lines after those of the earlier batches.
    /// Returns the error of an earlier batch, after which nothing is written.
    pub async fn write_batch(
        &mut self,
        format: impl FnOnce(&mut LineBuffer) -> anyhow::Result<()> + Send + 'static,
    ) -> anyhow::Result<()> {
        self.wait_for_batches(MAX_PENDING_COUNT - 1).await?;
        let (written, next_turn) = oneshot::channel();
        let previous_write = self.previous_write.replace(next_turn);
        self.pending_batches.push_back(tokio::task::spawn_blocking(move || {
            let mut lines = LineBuffer(Vec::new());
            format(&mut lines)?;
            previous_write.map_or(Ok(()), oneshot::Receiver::blocking_recv)?;
            std::io::stdout().write_all(&lines.0)?;
            _ = written.send(());
            Ok(())
        }));
        Ok(())
    }

    /// Waits until every batch is written.
    pub async fn finish(mut self) -> anyhow::Result<()> {
        self.wait_for_batches(0).await
    }

    async fn wait_for_batches(&mut self, remaining_count: usize) -> anyhow::Result<()> {
        while self.pending_batches.len() > remaining_count
            && let Some(batch) = self.pending_batches.pop_front()
        {
            batch.await??;
        }
        Ok(())
    }
}

/// Splits `items` so that a batch stays small after its records are decoded.
pub fn split_batches<T>(
    items: impl IntoIterator<Item = T>,
    get_record: impl Fn(&T) -> &Record,
) -> Vec<Vec<T>> {
    let (mut batches, mut byte_count) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let size = get_record(&item).get_decoded_size().unwrap_or(0);
        byte_count += size;
        match batches.last_mut() {
            Some(batch) if byte_count <= MAX_BATCH_BYTES => batch.push(item),
            _ => {
                batches.push(vec![item]);
                byte_count = size;
            }
        }
    }
    batches
}

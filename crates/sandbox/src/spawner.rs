//! Starts helpers and talks to them.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Stdio;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::process::{Child, Command};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use crate::control::{HelperReply, receive_message, send_message};
use crate::error::{Result, SandboxError, SetupContext};
use crate::helpers::Helper;

const HELPER_TIMEOUT: Duration = Duration::from_secs(30);

type SpawnRequest = (Command, Handle, oneshot::Sender<io::Result<Child>>);

/// The parent-death signal is sent when the spawning *thread* ends, so one thread that never ends
/// spawns every helper.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, mut receiver) = mpsc::channel::<SpawnRequest>(16);
    std::thread::spawn(move || {
        while let Some((mut command, runtime, reply)) = receiver.blocking_recv() {
            let _guard = runtime.enter();
            let result = command.spawn();
            drop(command);
            let _ = reply.send(result);
        }
    });
    sender
});

/// Starts `helper` with an empty environment, piped output and a control socket as its stdin.
pub(crate) async fn spawn_helper(program: &Path, helper: Helper) -> Result<(Child, ControlSocket)> {
    let spawn = async {
        let (socket, helper_socket) = UnixStream::pair()?;
        let mut command = Command::new(program);
        command.arg0("shadowtee").args(helper.arguments()).env_clear().current_dir("/");
        command.stdin(OwnedFd::from(helper_socket)).stdout(Stdio::piped()).stderr(Stdio::piped());
        // Ctrl-C reaches only the worker, which then stops the sandbox in order.
        command.process_group(0).kill_on_drop(true);
        let (reply, child) = oneshot::channel();
        let _ = SPAWNER.send((command, Handle::current(), reply)).await;
        io::Result::Ok((child.await.map_err(io::Error::other)??, ControlSocket::new(socket)?))
    };
    spawn.await.describe(format_args!("start the sandbox's {helper} from {}", program.display()))
}

/// The worker's end of a helper's stdin.
#[derive(Clone)]
pub(crate) struct ControlSocket(Arc<Mutex<UnixStream>>);

impl ControlSocket {
    pub(crate) fn new(socket: UnixStream) -> io::Result<Self> {
        socket.set_read_timeout(Some(HELPER_TIMEOUT))?;
        socket.set_write_timeout(Some(HELPER_TIMEOUT))?;
        Ok(Self(Arc::new(Mutex::new(socket))))
    }

    /// Sets how long a helper may take to answer. The time that this process spends stopped does not
    /// count.
    pub(crate) fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.0.lock().set_read_timeout(Some(timeout))
    }

    /// Sends `request` and waits for the reply. Cancel safe: the exchange completes regardless.
    pub(crate) async fn call<T: DeserializeOwned + Send + 'static>(
        &self,
        request: impl Serialize + Send + 'static,
        descriptors: Vec<Arc<OwnedFd>>,
    ) -> Result<(T, Vec<OwnedFd>)> {
        let socket = self.0.clone();
        let exchange = run_blocking(move || {
            let socket = socket.lock();
            let descriptors: Vec<_> = descriptors.iter().map(AsFd::as_fd).collect();
            send_message(&socket, &request, &descriptors)
                .and_then(|()| receive_message::<HelperReply<T>>(&socket))
                .map_err(|error| {
                    // A late reply must not be taken for the answer to the next request.
                    let _ = socket.shutdown(std::net::Shutdown::Both);
                    SandboxError::Broken(format!("a helper process did not answer: {error}"))
                })
        });
        let (reply, descriptors) = exchange.await?;
        Ok((reply.map_err(SandboxError::Setup)?, descriptors))
    }
}

pub(crate) async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(function).await.describe("complete a blocking task")?
}

//! The questions that precede a change of a run that cannot be undone.

use axum::extract::Path;
use maud::html;
use shadowtee_capture::RunId;

use crate::layout::Page;

pub async fn confirm_stop(Path(id): Path<RunId>) -> Page {
    let consequence = "Its range ends now, and what was captured until now is still replayed.";
    render_confirmation(id, "Stop", consequence)
}

pub async fn confirm_cancel(Path(id): Path<RunId>) -> Page {
    let consequence = "Replay ends at once. Its verdicts stay, and its pending requests get none.";
    render_confirmation(id, "Cancel", consequence)
}

fn render_confirmation(id: RunId, action: &str, consequence: &str) -> Page {
    let content = html! {
        p { (consequence) " A run cannot be resumed." }
        form method="post" action={ "/runs/" (id) "/" (action.to_lowercase()) } {
            button { (action) " the run" }
            a href={ "/runs/" (id) } { "Keep it running" }
        }
    };
    Page::new(format!("{action} run {id}?"), content)
}
